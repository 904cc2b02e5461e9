# `revoke` always failed if its list had a hidden member or a waiting machine

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Every member had confirmed, and the command still spoke of a paused worker and exited with 1.

**Cause.** It compared a listed address with the group's as text, though that may have a label, or a number for a name. It also took the answer of `swarmfill wait` for silence.

**Fix.** It compares the resolved hosts and ports, and prints a waiting machine's answer.

**Cost.** The members' names are looked up if a listed address is silent.

**Test.** `tests/ops/test_revoking.py::test_revoke_succeeds_although_a_listed_member_that_has_confirmed_is_silent`, and the test after it.
