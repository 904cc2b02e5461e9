# `revoke` revoked nothing if the authority's folder could not be written

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test of revocation, by a model. With the authority on a read-only mount it gave a bare error,
and the worker trained on.

**Cause.** The list was saved there before any member was told.

**Fix.** The members are told all the same. The exit status is still 1, since `cert issue` there would not hand the entry on,
and the message says so.

**Test.** `tests/ops/test_trust.py::test_a_list_that_the_authority_cannot_save_is_enforced_all_the_same`
