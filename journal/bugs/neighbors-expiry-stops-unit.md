# A neighbor's ended certificate stopped a sound worker's unit for good

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The joiner exited 2 at once, and was told to check its authority.

**Cause.** The peer's fault was raised as this worker's `CredentialsError`.

**Fix.** A joiner waits for such a neighbor as for one that has yet to start, and the message names the expiry. A `pull`
still fails at once.

**Cost.** None.

**Test.**
`tests/ops/test_trust.py::test_a_neighbor_that_has_expired_is_no_fault_of_the_joiners`
