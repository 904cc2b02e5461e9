# Bad batches that come last in the data take up to 160 tries each

Subject: Training. Rank 3. Limit.

**Found by** the tests of [a related fix](bad-batches-make-their-workers-look-broken.md), by a model.

**How it shows.** The last batches of a run all give NaN. The run ends some hundreds of steps late, with only those batches' samples owed.

**Why it must stay.** No batch succeeds after their first failure. Sound batches in a spell of overflows or broken workers give the very same updates, so any rule that gives these up sooner loses those. That entry has the figures for smaller counts.

**Tried.** Only a batch that is known to be sound can tell, and at the end of the data each of those has been used. One was dealt again whenever a worker looked broken and no fresh batch was left.
The test's pair, on the sampler alone, then ended after 20 steps in place of 317, with the same 32 samples skipped. But that batch counted 11 times, since a program's `apply` takes every finite update.
A wrong count is worse than lost steps, so it was not kept.

**Test.** `tests/known/test_blame.py`
