# A standby kept a half-loaded state when every member left during its repair

Subject: States. Rank 2. Fixed.

**Found by.** The simulator's seed 1500008750, at 22d16f27.

**How it showed.** A standby was pulling in parts when the last member left. It logged that `pull` and `recover` could use its copy, but offered none, although it had set its old state aside.

**Cause.** The news that the run had ended began the standby's wait for an operator, in the middle of the pull.

**Fix.** That news now fails the pull, which puts the old state back on offer.

**Tests.** `tests/lab/simulator/test_ended_waits.py::test_a_standby_puts_its_copy_back_when_every_member_leaves_during_its_repair`
