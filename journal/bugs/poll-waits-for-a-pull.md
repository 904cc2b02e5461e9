# `poll` waits while its worker has to pull the state

Subject: Group. Rank 3. Open.

**Found by** an independent test of agreement and membership, by a model. If the worker has fallen
behind or was outvoted, `poll` repairs it, and tries for as long as the pull is refused.

**Cause.** A pull writes into the caller's arrays, so it runs on the caller's thread, and the
retries are one loop.

**Tried.** Leaving the pull to the next `commit` was built. The test below passed. But the worker then
computes a whole step, which is minutes where `poll` is used, on a state that is known to be useless.
And one that only polls is never repaired: after 20 polls it had pulled 0 times and was still at its old
step, where today the first poll repairs it. It was not kept. Putting
the repair aside after a refusal was studied, and not built. One try alone waits for up to `founder_wait_s`,
each `poll` would copy the state aside again, and between tries the worker has no rank and may have no step.
A `poll` that never waits needs a pull into a second copy of the state.

**Test.** `tests/known/test_group.py::test_poll_returns_although_no_member_can_be_pulled_from`
