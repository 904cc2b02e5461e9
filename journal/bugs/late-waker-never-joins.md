# A survivor that woke after `recover` stayed in the old run for good

Subject: Group. Rank 1. Fixed.

**Found by** an independent record of clients under faults, by a model. It said that a step was
overdue, and ignored the new run's calls.

**Cause.** Those calls came from an old voter's address, so their bytes counted as that voter. The
survivor believed that it had a majority.

**Fix.** A call from a successor marks its sender as gone from the old run, as [any stranger's word
does](restarted-workers-block-recover.md).

**Test.**
`tests/lab/simulator/test_strangers.py::test_a_survivor_that_wakes_after_the_recovery_joins_the_new_run`
