# Without a sampler, a worker that is away for a whole drain loses its unsent steps

Subject: Training. Rank 1. Open.

**Found by** a reading of the project's own record, by a model.

**Cause.** The drain [waits for such a worker](drain-drops-a-late-workers-steps.md) for as long as `--drain` allows, and not at all for one that was dropped before it began. The run then ends without steps that still exist in that worker's model.
So it does if such a worker comes back only after the drain's last step. The command does not name one that was dropped before it looked at the group.

**Remedy, not built.** The worker would have to save how far its model is from the synced weights, and offer that in the next run, once. A handover usually replaces the program, and may change the parts and the model.
The [record of counted offers](../work-through-a-pull.md) is in the state, and so outlasts the run. The work does not.

**Why nothing smaller does it.** The work is only in that process, and it must either get into the old run or be carried to the next.

- The old run's last step is decided and saved before the worker returns. To keep the run open until then is to wait for ever, since a dead worker looks the same.
- A handover ends the worker with `HandedOver`, and its program is started again. So the work would have to be on disk, which is a new stored format. A checkpoint has only the synced weights.
- A program that catches the error and joins again still has the work in its model. But it has had the model to itself meanwhile, so this needs [the fact that a leaver lacks](leaver-keeps-its-steps.md).

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_the_steps_of_a_worker_that_is_away_for_a_whole_drain_reach_the_next_run`.
