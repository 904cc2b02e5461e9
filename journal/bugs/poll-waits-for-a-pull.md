# `poll` waits while its worker has to pull the state

Subject: Group. Rank 3. Open.

**Found by** an independent test of agreement and membership, by a model. If the worker has fallen
behind or was outvoted, `poll` repairs it, and tries for as long as the pull is refused.

**Cause.** A pull writes into the caller's arrays, so it runs on the caller's thread, and the
retries are one loop.

**Tried.** Leaving the pull to the next `commit` was considered. The worker would then compute a
whole step, which is minutes where `poll` is used, on a state that is known to be useless. What is
needed is a repair that can be put aside after a refusal.

**Test.** `tests/known/test_group.py::test_poll_returns_although_no_member_can_be_pulled_from`
