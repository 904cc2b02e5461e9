# `revoke` neither told hidden members nor listed them

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** The revoked key read their state for 10 s after the command had returned.

**Cause.** It was pushed only to those that can be dialled.

**Fix.** Each member notes who has shown it the present list, and `revoke` asks until every member is among those. A
digest in the beats would be quicker, and lost as a change to the group's protocol for a rare event. Standbys and
joiners are now told too.

**Cost.** With hidden members, `revoke` takes up to 15 s, and gives up after 25. They accept the name until they have
asked.

**Test.**
`tests/ops/test_trust.py::test_revoke_waits_for_a_member_that_cannot_be_dialled`
