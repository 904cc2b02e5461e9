# On a slow disk, `revoke` still called a standby absent that it had shut out

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test of the fixes, by a model. It is the rest of [revoked-standby-is-called-absent](revoked-standby-is-called-absent.md).

**How it showed.** With each `fsync` of the members delayed by 1 s, 2 of 3 revocations of `s0` held, but had status 1 and advised revoking `oslo/s0`. With no delay none of 21 did.

**Cause.** A member listed its standbys only after it had closed the revoked one's links and saved the list. By then it had forgotten that standby.

**Fix.** It lists them beforehand too.

**Cost.** None.

**Test.** `tests/worker/test_trust.py::test_a_member_names_a_revoked_standby_that_it_forgets_while_it_saves`
