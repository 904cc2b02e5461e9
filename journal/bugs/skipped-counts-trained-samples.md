# Under DiLoCo, `skipped` can count samples that were trained on

Subject: Training. Rank 4. Open.

**Found by** an independent test of the clients, by a model, in 5 of 13 runs. 028297a did not show it in 11.

**How it shows.** With three epochs and a sample that raises, 4 or 5 samples were in no update, and `skipped` was 6. No sample is lost.

**Cause.** A lent batch is counted with the bans that hold when it is reported, and it may have been trained on whole before them.

**Tried.** Since [such a batch bars the later epochs' while it is lent](fatal-sample-lent-in-two-epochs.md), the finder's program has been right in 11 of 11 runs. The cause remains
for a sample that kills silently, and for [a batch that the last worker holds](last-worker-keeps-a-lent-fatal-sample.md). Fixing a batch's bans when it is lent was not built: a worker would then train on a sample that has since proved fatal.
Counting by those bans alone would hide samples that were left out. Only the trainer knows which it saw, so an exact count needs a new field in its reports. 028297a counts in the same way.

**Test.** `tests/known/test_blame.py::test_a_sample_that_is_banned_after_it_was_trained_on_is_not_counted_as_skipped`, which is expected to fail.
