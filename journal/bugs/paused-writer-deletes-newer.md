# A paused writer woke, and deleted the run's last checkpoint

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** With a limit of 1, only the old step was left.

**Cause.** `Trainer` rotates by the folders' times, and the old step was written last.

**Fix.** Each folder has a stamp with its run and step, and rotation goes by that. The step alone lost: a new run in an
old folder would delete its own checkpoints for the former run's higher steps. See
[tools-checkpoints.md](../tools-checkpoints.md).

**Cost.** One small file in each checkpoint.

**Test.** `tests/torch/integrations/test_together.py::test_a_writer_that_is_held_up_does_not_cost_the_last_checkpoint`
