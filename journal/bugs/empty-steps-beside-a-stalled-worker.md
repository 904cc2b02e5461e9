# A tool's step count runs on while a stalled worker holds the last batch

Subject: Connectors. Rank 4. Open.

**Found by.** A test of late workers, by a model.

**How it showed.** With one of two workers stalled for 4 s, a run of one epoch that was planned for 30 steps took up to 261.

**Cause.** The sampler keeps an absent worker's batch from the only other worker, which then committed empty steps as fast as it could.

**Lessened.** Such steps are paced, at one a second after the first few. That run now takes 37. See [the design](../callbacks-states.md#steps-with-no-batch-at-all).

**Fixed in part.** Each such step used to move the average of `ema_decay`, Lightning's `WeightAveraging`, every schedule that goes by steps, and the loss scale's count of good steps. It now moves none of them, and the optimizer is not called.
The agreed update shows that everybody sat the step out, since it has no gradient and no weight, so a joiner replays it alike. A batch that a tool's loop skips is used up, and still moves the schedule, as in the tool alone.

**Why it is still open.** The count still gains a step for each second of the stall, and by reading, a plain `Replica` loop is not paced at all. `after_step` runs for each such step.
So a run that is limited by steps trains on that many fewer batches, and ends that far short of its schedule's end. The tools' count is the group's step, by which their checkpoints, tallies and callbacks' states are also ordered, so all of those would have to change with it.

**Tests.** `tests/torch/schemes/test_empty_steps.py`, and `tests/torch/integrations/test_hooked.py::test_steps_with_no_batch_are_paced_while_a_stalled_worker_holds_the_last`.
