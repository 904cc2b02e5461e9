# A standby stayed in a recovered run that had ended, beside a second recovery

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A recovery's origin left at once. A paused worker woke, and the run was recovered again from that one. The standby never followed, and could not be promoted.

**Cause.** It had moved to the first recovered run. The second called only workers of the runs that it came from, and a standby of an ended run asked nobody.

**Fix.** A standby of a recovered run that has ended beats to its neighbors. A member of a related recovered run calls it, unless it has gone past the step at which that one began.

**Cost.** Those heartbeats, to at most eight neighbors at a time.

**Test.** `tests/lab/simulator/test_busy_members.py::test_a_standby_follows_a_second_recovery_unless_the_first_took_it_further`
