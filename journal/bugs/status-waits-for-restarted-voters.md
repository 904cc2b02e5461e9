# `status` says that training goes on when voters return that have been restarted

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. The voters were back as new workers, and only `recover` could help.

**Cause.** The message went by names, but a vote belongs to one incarnation.

**Fix.** It names the voters whose name or address another process has taken. If too few others are left, it says that only `recover` helps.

**Test.** `tests/lab/simulator/test_safe_stops.py::test_a_stall_says_when_restarted_voters_leave_only_a_recovery`
