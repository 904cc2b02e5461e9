# After `prepare`, `join` entered another run than the one that it was given

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model. A program prepared with its settings file, and joined with other `neighbors`. It trained in the first run with no warning.

**Cause.** The comparison of the two settings left out `neighbors` and `founder_wait_s`, although the early worker kept those of `prepare`.

**Fix.** Any difference in the settings or the certificate drops the copy, which costs only time.

**Test.** `tests/outer/test_early_doubts.py::test_it_enters_the_run_of_the_neighbors_that_join_is_given`
