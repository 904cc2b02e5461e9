# A holder with a slow clock never replaced the checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** All its saves of a restored run went beside the file, so the next restore loaded the old run's step.

**Cause.** Runs were ordered by their writers' clocks, and a holder's time stood still at its entry.

**Fix.** Runs are ordered by their [descent](../descent.md). Where none tells, a holder's time advances with each save that finds a later step.

**Test.** `tests/checkpoint/test_descent.py::test_a_holder_with_a_slow_clock_takes_the_file_once_its_run_has_caught_up`
