# A joiner that changed runs trained at the old learning rate

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. A run was killed and restored with a fifth of its rate while a prepared replacement loaded. That worker entered at the old rate, and its work counted.

**Cause.** A newcomer's recipe was compared at its first load only, which was that of the dead run's copy. A join without `prepare` that changes runs on its way had the same mistake.

**Fix.** Every load compares it until the worker has entered. An early copy may be minutes old, so the program is also checked against the run's latest step.

**Test.** `tests/outer/test_early_doubts.py::test_its_rate_is_compared_with_that_of_the_run_that_it_enters`, and the next
