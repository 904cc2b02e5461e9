# `status --watch` froze for 3 s for each hidden member

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. When its member died, it showed the old answer for 19
s.

**Cause.** It asked every member in turn, those that cannot be dialled too, before the addresses
that it was given.

**Fix.** Hidden members come last, and after the first address several are asked at once.

**Test.** `tests/cli/test_views.py::test_a_watch_tries_the_members_that_cannot_be_dialled_last` and
`::test_silent_members_are_not_waited_for_one_after_another`
