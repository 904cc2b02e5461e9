# A recovery whose origin had died held up the next one

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test of the clients' record, by a model.

**How it showed.** The origin of a recovery died before the survivors had followed it. The next `recover` was refused, since another recovery was said to be under way.

**Cause.** A survivor backs one origin for 30 s, whatever becomes of it.

**Fix.** It stops backing the origin once it has failed to follow that run, and offers its old copy again. To find that out still takes it about 25 s.

**Tests.** `tests/lab/simulator/test_ended_waits.py::test_a_recovery_whose_origin_died_does_not_hold_up_the_next`
