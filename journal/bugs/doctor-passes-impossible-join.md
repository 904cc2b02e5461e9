# `doctor` predicted a quick join that the budgets forbade

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. It gave 0.41 s for a state of 200 MB with no parts,
beside a budget of 20 MB, and the join was refused.

**Cause.** Its samples need no room, and it never looked at the budgets.

**Fix.** A member's status has its budget and its largest part. `doctor` adds up the budgets of all
that a join would find, and names the limit `budget`. It says that a part which does not fit is
refused, and that training waits for a state with no parts, as it [now
does](budget-group-cannot-grow-back.md). What the sample's donors tell of their pools lost, since it
says nothing of other members or of `--state-size`.

**Test.**
`tests/cli/test_views.py::test_doctor_counts_the_budgets_of_every_member_that_a_join_would_find` and
`tests/ops/test_diagnosis.py::test_budgets_that_cannot_hold_a_step_are_the_limit`
