# The group's average was not Lightning's for a gated hook, or an epoch that was cut short

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. A lone worker of 028297a did not have it.

**How it showed.** A subclass called `super().on_train_batch_end` only from its third epoch, and was averaged from the first. An average over epochs lacked the one that `max_steps` or
`should_stop` ended.

**Cause.** [The group makes the updates](lightning-ema-on-joiner.md), by `should_update` alone and only for whole epochs.

**Fix.** The run's last step ends its epoch for the average, and a worker that stops earlier takes its epoch in once it has left. In a run of size 1, a subclass with its own hook
keeps its average by itself, as at 028297a. In a larger run, a hook that does not ask `should_update` where the group has made an update raises `ConfigError`, since a
joiner replays steps without it.

**Options that lost.** The first fix raised in a run of size 1 too, and so refused a program that 028297a ran rightly. To take a left-out update back would need another copy of the
average, and would change a state that joiners may be reading. It was not built.

**Cost.** [Nobody can join](own-averaging-hook-refuses-joiners.md) a run of size 1 whose subclass has its own hook, even one that only logs. The joiner is refused before it starts; at 028297a it ended with another
average.

**Test.** In `tests/torch/integrations/test_lightning_alone.py`: `test_a_lone_workers_hook_may_leave_out_an_update_of_its_average`,
`test_an_average_over_epochs_has_the_one_that_max_steps_cuts_short` and `test_an_average_over_epochs_has_the_one_that_a_request_to_stop_cuts_short`. Also
`tests/torch/integrations/test_together.py::test_an_average_whose_hook_leaves_out_an_update_is_refused`.
