# A pool's worker left one more rescue file at every restart

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Six starts of a worker with a wrong `apply` left six files, where a worker with a certificate left two.

**Cause.** Files are thinned out by series, and a series held the worker's name, which a pool draws anew at each start.

**Fix.** A series goes by the pool's name.

**Test.** `tests/worker/keeping/test_rules.py::test_the_starts_of_a_pools_worker_write_one_series`
