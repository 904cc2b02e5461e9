# A standby was ended 10 s after its certificate, with its links up

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of certificates and networks, by a model.

**How it showed.** It raised `CredentialsError` while the members trained on, and its copy was lost.

**Cause.** Not being a member counted as being cut off.

**Fix.** One that has a run and a link is cut off only if it has no majority or is stranded.

**Cost.** None.

**Test.** `tests/ops/test_trust.py::test_an_expired_member_trains_on_and_an_expired_standby_follows`. [Expiry has since ceased to end any worker](expiry-ends-the-last-copies.md).
