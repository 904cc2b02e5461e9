# `tune --watch` died beside containers that come and go

Subject: Views. Rank 3. Fixed.

**Found by** an independent test, by a model. A route that went during a refresh made `ip` fail.

**Fix.** A flush is tried again, and so is a refresh that failed while the host's routes changed.

**Test.** `tests/net/test_tuning.py::test_watching_outlives_a_route_that_goes_during_a_refresh`
