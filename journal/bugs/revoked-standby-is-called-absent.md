# `revoke s1` shut out the standby `s1`, and said that no worker had that name

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test of the fixes, by a model, 3 times of 10. It came with [7efe7b9](bare-name-revokes-nobody.md).

**How it showed.** The run had standbys `s1` and `oslo/s1`, and the member that was asked did not feed `s1`. The revocation held, but the
status was 1, and the message advised revoking `oslo/s1`.

**Cause.** The names that came back from the members were those that had or had not confirmed it. A revoked name is among neither.

**Fix.** The name is compared with every standby and joiner that the members report, revoked or not.

**Limit.** Once the standby has gone, a second `revoke s1` has status 1, as for any worker that is away.

**Cost.** None.

**Test.** `tests/ops/test_trust.py::test_a_revoked_standby_that_another_member_feeds_is_not_called_absent`
