# `recover` dropped the steps that a hung heir had yet to apply

Subject: Group. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A trainer hung for good at step 10, and its partner left it the run at step 100. `recover` said that a run had started from step 100. No worker could join it, and steps 11 to 100 were lost.

**Cause.** Only the heir's sidecar held those updates, and a recovery begins a new log.

**Fix.** The heir refuses to be the origin until its trainer has caught up. The refusal gives the remedy: start another worker, which replays the updates, and then stop the heir.

**Cost.** None. Such a run has its majority, and needs no recovery.

**Test.** `tests/lab/simulator/test_busy_members.py::test_a_hung_heirs_steps_are_not_dropped_by_a_recovery`
