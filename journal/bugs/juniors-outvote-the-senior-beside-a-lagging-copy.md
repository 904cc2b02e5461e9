# Two juniors of another program outvoted the senior while a right copy lagged

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model. Seed 1100041175 fails at cf18f49.

**How it showed.** Two members of three have an `apply` that differs from step 10 on, and the audit that finds this comes at step 24.
A joiner with the right state had just woken from a pause. The audit waited 2.4 s and three hashes for its root, and the two then outvoted the longest-serving juror.

**Cause.** The wait had a fixed length, whatever the lagging copy was doing.

**Fix.** The leader sees from a worker's heartbeats that it still lacks records, and the wait begins only once it has them. That takes at most 60 s more, and only in an audit that is in doubt.
In the seed itself nobody kept the updates after step 10, so the joiner could never have answered. It now learns that first. The senior is then one voice against two,
and keeps its old state until its `apply` has matched again.

**Test.** The story `an_audit_waits_for_a_copy_that_is_catching_up` in `tests/lab/simulator/test_seniors.py`.
