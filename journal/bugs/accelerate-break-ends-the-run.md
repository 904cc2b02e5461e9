# A `break` in one Accelerate epoch ended the whole run in silence

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** `epochs(5)` returned after ten steps.

**Cause.** A broken-off epoch was taken for a wish to stop.

**Fix.** Asking for the next epoch then raises `ConfigError`. Skipping the rest lost: workers count their own batches,
and would break at different steps.

**Cost.** A program that stopped by breaking only its inner loop before the last epoch must break both.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_an_accelerate_loop_that_the_group_cannot_follow`
