# A member that misses the end of a handover stays in the old run

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** One of three workers was paused for 12 s during the drain. The others saved and went on. It never exited, and its log said that only `swarmfill recover` helps. That command started a second run wherever it could not hear the new one, as under another release.

**Cause.** Everybody who holds the last record exits within seconds, so a latecomer sees only a lost majority.

**Fix.** While its run is stopped, its sidecar asks a few of the others every 5 s. It raises `HandedOver` once one has the handover's copy, or is in a live run that began at its step or later.

**The safe end.** Until then it stays stopped with its state. It must not exit, since it would see the same if the others had died and its copy were the last. `recover` now refuses on each of three facts:

- A survivor has heard of the handover. `--cancel-handover` declares that nobody has finished it.
- The command's `handover_folder` holds the note of that run's end.
- A missing member's address answers under another release.

A lab that was cut off before the handover began, and still is, has no such fact. `recover` there is as wrong as in any other partition.

**Tests.** `tests/lab/simulator/test_handover.py`, `tests/cli/test_handover.py`, and `tests/cli/test_second_runs.py::test_a_member_that_has_missed_the_end_exits_once_the_run_has_gone_on`.
