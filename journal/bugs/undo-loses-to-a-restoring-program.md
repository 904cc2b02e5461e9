# An undo was dropped if a program that always restores was up first

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The forced worker joined the run that it was to undo, in silence.

**Cause.** It joined any run that had gone on from the handover.

**Fix.** It waits, and says what to stop.

**Test.** `tests/cli/test_second_runs.py::test_a_worker_that_is_to_undo_an_upgrade_does_not_join_a_run_restored_from_it`
