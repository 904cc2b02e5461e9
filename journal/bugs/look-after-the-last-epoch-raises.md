# Under Accelerate, `next(iter(loader))` after the last epoch raises `StopIteration`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A program that logs a sample after each epoch ends before its final save.

**Cause.** The group has no batch left to give.

**Fix.** Once the run has ended, the loader gives the program's own batches. A look cannot be told from a second training loop
until that calls `backward`. No step uses that gradient, and the loop ends. To raise there lost, since such a loop ended well before.

**Cost.** A loop that trains on after the run's end makes one more pass, and counts a turn, for nothing.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_look_after_the_last_epoch_gives_a_batch` and
`test_a_training_loop_after_the_runs_end_changes_nothing`
