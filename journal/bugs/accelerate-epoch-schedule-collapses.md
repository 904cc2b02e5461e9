# A scheduler that an Accelerate loop stepped once in an epoch was stepped at every step

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The rate fell to 1e-12 in the first epoch, with no warning.

**Cause.** The loop's calls were thrown away.

**Fix.** They are counted, and any number but one in a step raises `ConfigError`. That comes after the first step, since
the call follows `optimizer.step()`.

**Cost.** A loop that had dropped its `scheduler.step()` must put it back.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow`
