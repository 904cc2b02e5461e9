# Under Accelerate, `next(iter(loader))` after the last epoch raises `StopIteration`

Subject: Connectors. Rank 3. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A program that logs a sample after each epoch ends before its final save.

**Cause.** The group has no batch left to give.

**Tried.** Nothing was built. Outside the loop, a look cannot be told from a second training loop, which must get nothing.

**Test.**
`tests/torch/test_integrations_alone.py::test_a_look_after_the_last_epoch_gives_a_batch`
