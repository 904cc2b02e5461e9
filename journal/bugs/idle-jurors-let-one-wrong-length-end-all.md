# While the other jurors gave no gradient, one of a wrong length reached every `apply`

Subject: Group. Rank 1. Fixed.

Found by an independent test of the fix that caused it, by a model. It was never released. Two of three jurors
called `commit(None)` in one step, and the third gave six values for eight. The group took the new length, and
every `apply` raised.

[That fix](founder-without-gradient-silences-all.md) gave `None` no say at all, and changed the test that
forbade this. The test was right, and is back.

Jurors with no gradient now keep their say against a single voice. Two that agree go over them, and so does
one beside a founder whose gradient has never been used, which the view now notes. A lone worker that changes
the length on purpose waits until another juror gives it too.

Tests: `tests/group/test_selecting.py::test_the_length_belongs_to_the_run`, and
`test_one_vote_changes_the_length_only_beside_a_founder_that_has_never_had_a_gradient`.
