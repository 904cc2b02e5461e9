# A repaired worker followed only dead members, if its donor withdrew just after serving it

Subject: Group. Rank 3. Fixed.

**Found by** one of 2,600 random stories of lagging standbys, in the simulator.

**How it showed.** A run was recovered from a standby. Another survivor pulled from it at once, and verified its copy. It then never heard an update, and tried the old run's dead member for ever.

**Cause.** A worker withdraws its state for a moment when a run starts from it, and when it is promoted. The pull then counted that donor as failed, and left it out of the addresses that the sidecar was told to follow. With no other live address, the worker lost the run.

**Fix.** If no donor is open at that point, those that have answered come first, whatever became of their sessions. Their sidecars still have the updates.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_repair_follows_a_donor_that_withdrew_just_after_it_had_served`
