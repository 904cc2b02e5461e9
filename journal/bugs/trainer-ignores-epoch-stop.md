# `Trainer` ignored a callback's `should_epoch_stop`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model, as a lead.

**How it showed.** A callback that ends the last epoch at step 8 of 12 got 12 steps. In an earlier epoch, the epoch's hooks ran
and the same epoch went on.

**Cause.** The loop began its next epoch, and the group gave it what was left of the old one.

**Fix.** In the last epoch the worker stops, as `Trainer` alone does. Otherwise the next epoch raises `ConfigError` before it trains,
as under Accelerate and Lightning.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_trainer_alone.py::test_a_callback_ends_an_epoch_as_under_trainer` and
`test_a_callback_that_skips_to_the_next_epoch_is_refused`
