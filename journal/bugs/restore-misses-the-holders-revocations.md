# A restore admitted a pool that the waiting holders knew to be revoked

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** A pool is revoked after the last checkpoint, and everything is then lost. The holders come back, and a founder restores. In six restores of nine, revoked instances pulled the state and trained until a holder connected.

**Cause.** The founder asks its neighbors for their revocations, but a holder that waited did not listen.

**Fix.** A holder answers on its port from its start. See [the design](../waiting-holders.md).

**Test.** `tests/outer/test_waiting_holders.py::test_a_waiting_holder_knows_the_revocations_of_its_copy`
