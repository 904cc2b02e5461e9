# A worker that was paused while the others finished waited for ever

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** It wakes after the others have saved the last checkpoint and left. `train()` neither returns nor raises, and its log advises `recover`. Pauses of 5 s did this in 4 of 30 random runs.

**Cause.** To that worker, the others seem to have died.

**Fix.** While its run is stopped, a connector's worker reads its checkpoint's header every 5 s. If that is of its own run, no earlier than its own step, and has used up the data, it raises `WorkerClosed` and names the checkpoint. A program with a loop of its own gives the worker no checkpoint, so there it still waits.

**Test.** `tests/torch/connectors/test_ends.py::test_a_worker_that_was_paused_while_the_others_finished_says_so`
