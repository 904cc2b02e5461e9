# Loops that 028297a trained rightly were refused

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** `ConfigError` came for a `break` in the last epoch, for `next(iter(loader))` under Accelerate and
Lightning, and for a scheduler that was stepped only during its warm-up.

**Cause.** The new refusals went by what the loop called, and not by whether the result would be wrong.

**Fix.** A `break` in the last epoch ends the run. A batch that has only been looked at is given again. A scheduler may be
left alone in a step that changes no rate. Three
first attempts fell short: [for schedulers](skipped-scheduler-steps-are-taken.md), [under Lightning](lightning-look-shifts-the-epoch.md)
and [under Accelerate](accelerate-look-swallows-epoch-ends.md).

**Cost.** None.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_break_in_the_last_epoch_ends_the_run`,
`tests/torch/integrations/test_accelerate_alone.py::test_a_look_at_the_loaders_first_batch_changes_nothing`,
`tests/torch/integrations/test_accelerate_alone.py::test_a_scheduler_need_not_be_stepped_once_it_changes_no_rate`,
`tests/torch/integrations/test_loaders.py::test_a_hook_may_look_at_the_loaders_first_batch`
