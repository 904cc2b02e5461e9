# `handover` ended a run whose undialable instances could never vote

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it shows.** With no holder, and most trainers a pool's and behind NAT, the command succeeds. The founder then waits for votes that cannot exist.

**Cause.** The command checked only the members that it reached.

**Fix.** Without holders it refuses if any trainer's name is an instance's.

**Test.** `tests/cli/test_carried_runs.py::test_instances_that_cannot_be_reached_need_holders_like_any_others`
