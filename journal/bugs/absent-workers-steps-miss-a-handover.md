# Without a sampler, a worker that is away for a whole drain loses its unsent steps

Subject: Training. Rank 1. Open.

**Found by** a reading of the project's own record, by a model.

**Cause.** The drain [waits for such a worker](drain-drops-a-late-workers-steps.md) for as long as `--drain` allows, and not at all for one that was dropped before it began. The run then ends without steps that still exist in that worker's model.

**Remedy, not built.** The worker would have to save how far its model is from the synced weights, and offer that in the next run, once. A handover usually replaces the program, and may change the parts and the model.
So this takes a new stored format, and a record of counted offers that outlasts the run. Waiting for ever is no remedy, since a dead worker looks the same.

**What helps.** A `Sampler` deals those batches again.

**Test.** `tests/known/test_unsent_work.py::test_the_steps_of_a_worker_that_is_away_for_a_whole_drain_reach_the_next_run`.
