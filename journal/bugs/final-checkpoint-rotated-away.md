# Two writers on slow storage deleted each other's checkpoints

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** The run ended a few steps after a regular checkpoint, and the last step's was deleted while it was
being written.

**Cause.** Rotation counted folders that were still being written, and went by their times.

**Fix.** A checkpoint is written in a hidden folder, and counts only once it has its name. See
[tools-checkpoints.md](../tools-checkpoints.md).

**Cost.** Each checkpoint is synced to the disk before the older ones go.

**Test.** `tests/torch/integrations/test_together.py::test_a_writer_that_is_held_up_does_not_cost_the_last_checkpoint`
