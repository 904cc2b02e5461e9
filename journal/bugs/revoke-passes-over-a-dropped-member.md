# `revoke` succeeded although a member was dropped before it had confirmed

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A member was paused just before `revoke`, which exited with 0. When the member woke out of the others' reach, the revoked name pulled the state from it.

**Cause.** One check excused its silence because it was a member at the start, and the other because it no longer was one at the end.

**Fix.** Everybody who was in a live run at the start must confirm, unless nobody listens at its address any more.

**Cost.** A command that coincides with a machine's loss fails after 25 s, and has to be run again.

**Test.** `tests/ops/test_revoking.py::test_revoke_fails_for_a_member_that_is_dropped_before_it_has_confirmed`
