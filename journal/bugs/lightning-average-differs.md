# The group's average was not Lightning's for a gated hook, or an epoch that was cut short

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. A lone worker of 028297a did not have it.

**How it showed.** A subclass called `super().on_train_batch_end` only from its third epoch, and was averaged from the first. An average over epochs lacked the one that `max_steps` ended.

**Cause.** [The group makes the updates](lightning-ema-on-joiner.md), by `should_update` alone and only for whole epochs.

**Fix.** The run's last step ends its epoch for the average. A subclass's hook that does not ask `should_update` where the group has made an update raises `ConfigError`, since a
joiner replays steps without it. To refuse every such subclass would refuse those that only log.

**Cost.** A gating hook must move its condition to `should_update`. An epoch that a request to stop cuts short is still not averaged.

**Test.** `tests/torch/test_integrations_alone.py::test_an_average_whose_hook_leaves_out_an_update_is_refused` and
`test_an_average_over_epochs_has_the_one_that_max_steps_cuts_short`
