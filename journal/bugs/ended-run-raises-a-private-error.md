# A worker whose group had left raised a private kind of error

Subject: States. Rank 4. Fixed.

**Found by** an independent test, by a model, whose traceback named `_Ended`. That was a `WorkerClosed`, so handlers caught it, but the manual has no such name.

**Cause.** The class only told `join` to raise `JoinRefused` instead, and other calls let it through.

**Fix.** It is gone, and each public error is raised where the end is noticed.

**Test.** `tests/worker/test_life.py::test_a_run_that_all_have_left_raises_a_public_error`
