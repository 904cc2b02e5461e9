# `GradientAccumulationScheduler` was ignored

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** Each batch became a step.

**Cause.** The number was read once, before the callback set it.

**Fix.** The callback is refused before the run, and a hook that changes the number raises before the next commit.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_what_lightning_does_and_the_group_cannot_follow`
