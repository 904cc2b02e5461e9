# A changed worker whose only donor leaves waits for good

Subject: States. Rank 3. Open.

**Found by** a model, in a test in which both workers of a plain `DiLoCo` pair moved a frozen Parameter without declaring it. It showed in 4 of 16 runs with random delays.

**How it shows.** One worker finds its state changed, and begins a repair from the other. That one then leaves, or stops for a change of its own. The first logs "No member holds the state", and stays in `commit` with no limit. The guarantees say that workers stop when every copy has changed. No wrong state is trained on.

**Cause.** `Joining._await_donor` waits for a standby or a dropped worker with no deadline. That is right when such a worker has outvoted this one, but here none exists.

**Tried.** Nothing yet. A deadline alone would end a run whose only sound copy is paused, so the wait should end only if the group knows of no such worker.

**Meanwhile.** Stop the worker, and restore a checkpoint or a rescue file.

**Test.** `tests/known/test_states.py::test_a_changed_worker_stops_once_its_only_donor_has_left`
