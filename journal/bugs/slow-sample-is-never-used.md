# A sample that took 2 s longer than the rest was never used, and never counted

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** Under `DiLoCo` with `epochs=None`, a sample that loaded in 4 s was tried 32 times in 120 s, and the first epoch never ended. Under streaming it was taken from
18 workers in turn at the end of the data. 028297a does the first too.

**Cause.** Its trainer counted as hung and lost its lease. It then woke, so nothing was ever held against the batch, and nothing made the group wait.

**Fix.** A stuck trainer's report names its batch. After two such overruns a trainer gets 16 s for that batch, and four times as long after each further one, up to ten minutes.
A death on the batch resets that, so a sample that hangs for good makes no round wait.

Waiting after one overrun lost, since that is most often a validation or a checkpoint. Giving the batch up would lose sound data.

**Cost.** A round of plain `DiLoCo` stays open for such a batch. Each epoch finds it anew, at two rounds of one worker.

**Test.** `tests/torch/schemes/test_slow_batches.py::test_a_batch_that_has_overrun_on_two_workers_is_waited_for`
