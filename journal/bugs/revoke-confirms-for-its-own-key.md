# `revoke` with a copy of a member's key took its own word for that member's

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the fixes, by a model. A test with a real worker and a staged member then showed it.

**How it showed.** The revocation counted as enforced, although that member could not be dialled and had not heard of it.

**Cause.** A worker [notes who has shown it the present list](revocation-skips-hidden-members.md), by name, and commands showed theirs too.

**Fix.** Commands show no digest. That covers `pull` and `recover`, whose word a `revoke` at the same time would have counted.

**Cost.** A command is always sent the whole list, and `pull` and `recover` ask each worker once more.

**Test.**
`tests/ops/test_trust.py::test_a_command_with_a_copy_of_a_members_key_does_not_confirm_for_it`
