# On a slow disk, `revoke` can call a standby absent that it has shut out

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test of the fixes, by a model. It is the rest of [revoked-standby-is-called-absent](revoked-standby-is-called-absent.md).

**How it showed.** With each `fsync` of the members delayed by 1 s, 2 of 3 revocations of `s0` held, but had status 1 and advised revoking `oslo/s0`. With no delay none of 21 did.

**Cause.** A member listed its standbys only after it had closed the revoked one's links and saved the list. By then it had forgotten that standby.

**Tried.** It now lists them beforehand too, which costs nothing and was kept. The finder then saw 0 of 3, and I took it for fixed, but two reruns each gave 1 of 3.
By reading, the member that feeds the standby can hear of the revocation from another member before it is asked. Asking every member's status first would mend that, but would make each
revocation wait for the hidden members, and was not built.

**Fix.** Each member records the standbys and joiners that it was feeding when it heard of their revocation, and reports them however late it is asked.

**Tests.** In `tests/ops/test_trust.py`, `test_a_member_names_a_revoked_standby_that_it_forgets_while_it_saves` has the first part, and
`test_a_standby_that_is_shut_out_before_its_feeder_is_asked_is_not_called_absent` the rest.
