# A new worker served the whole state to a revoked name

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Eight workers joined together after a revocation. For up to 15 s the revoked name could pull the whole state from them.

**Cause.** A worker learned the list only after its admission, from one random member, which could be another newcomer.

**Fix.** [Revocations travel ahead of the messages on each link](../revocations-on-links.md).

**Cost.** The group and transfer protocols changed. Each new link carries about 90 bytes for each revocation, and a process that lacks some imports `cryptography` before it reads on. A run with no revocations sends nothing more.

**Test.** `tests/ops/test_revoking.py::test_a_worker_refuses_the_revoked_from_the_moment_at_which_it_holds_the_state`, and `tests/net/test_revocations.py`
