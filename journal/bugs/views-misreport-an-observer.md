# An observer that pulled was listed as joining, and `revoke` did not know it

Subject: Views. Rank 4. Fixed.

**Found by** an independent test, by a model. `revoke` shut a lab's observer out, but exited with 1 and said that nobody knew the name.

**Cause.** Neither read the observers in the workers' reports.

**Fix.** Both do.

**Test.** `tests/outer/test_views.py::test_an_observer_that_pulls_is_not_joining_and_can_be_revoked_by_its_name`
