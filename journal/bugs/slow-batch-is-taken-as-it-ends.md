# Under streaming, a slow batch was taken from its trainer just as that had finished it

Subject: Training. Rank 3. Fixed.

**Found by** CI, in `test_a_batch_that_has_overrun_on_two_workers_is_waited_for`. With 18 copies on four cores, that test failed in 1 of 72 runs.

**How it showed.** A batch that was [known to be slow](slow-sample-is-never-used.md) was waited for, trained on, and then dealt again all the same. Its trainer's unsent work was made again. No sample was lost or counted twice.

**Cause.** `commit` reports the batch, then copies the parts that are due, and only then stops the step's clock. The sync thread worked out the batch in hand from the report. In between, it so
held the slow batch's time against the next batch, which is allowed none, and said that the trainer hung. A large model's copies take long, so it would meet this far more often than the test.

The first guess was that an overrun had gone uncounted. A trace of the leases showed that both were counted.

**Fix.** The batch is noted when the step's clock starts, and stays until it starts again. Stopping the clock at the report was the other way, but a trainer that hangs in a copy would then never count as hung.
Plain `DiLoCo` changes both under one lock, and never had the fault.

**Test.** `tests/torch/schemes/test_slow_batches.py::test_a_slow_batch_is_still_waited_for_while_its_step_is_committed`
