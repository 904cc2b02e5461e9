# Bad batches that come last in the data take up to 160 tries each

Subject: Training. Rank 3. Limit.

**Found by** the tests of [a related fix](bad-batches-make-their-workers-look-broken.md), by a model.

**How it shows.** The last batches of a run all give NaN. The run ends some hundreds of steps late, with only those batches' samples skipped.

**Why it must stay.** No batch succeeds after their first failure. Sound batches in a spell of overflows or broken workers give the very same updates, so any rule that gives these up sooner loses those. That entry has the figures for smaller counts.
A batch that is known to be sound would tell, but the sampler has no way to keep a program from counting it twice.

**Test.** `tests/known/test_blame.py`
