# A drain's empty commits, and those at the data's end, moved the schedule

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker joined during a drain, and the next run began at step 91, though nobody had trained past 14. A cancelled handover did the same. A run of 200 batches that was restored with more epochs went on from step 309.
Apart from that, a drain did not wait for a trainer that was evaluating, so without a sampler its unsent steps were lost.

**Cause.** Commits bring the syncs about, so sending the last round takes a round of empty ones. They were subtracted only at a handover's restore, by the highest step that any worker had when it began to drain.

**Fix.** The state records the last step at which anybody had a batch, and a restore goes no further. It also counts a drain's commits, which `worker.step` and the schedulers leave out.
Under plain DiLoCo, whose drain added a whole round for each empty one, a drain's rounds count only the steps that were taken.
Without a sampler, a drain waits for a busy trainer's work until its time is over.

The count within a run [has its own entry](steps-run-on-without-data.md).

**Test.** `tests/torch/schemes/test_idle_steps.py`.
