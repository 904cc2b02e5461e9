# A sound donor stayed shunned if the third juror was late

Subject: States. Rank 2. Fixed.

Found by a review of the project's own record, by a model. In a rolling check, of two that disagree the donor
is blamed, after a second's wait for a third. It then served no more in that pull, even once the third had shown its accuser to be wrong.

**Fix.** A donor serves again as soon as two jurors have contradicted all who accused it.

Until the third answers, no rule can do better: a wrong donor and a wrong witness give the same two roots. The first test asked for that,
and contradicted the one for a wrong donor. Blaming neither would fetch the same bytes from the same donor until the pull gave up its parts.

Test: `tests/transfer/test_rolling_check.py::test_a_donor_that_was_blamed_while_the_third_proven_member_was_late_is_cleared_by_it`.
