# Stopping the last worker deleted its rescue file

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The log named the file. The operator pressed Ctrl-C to restart from it, and it was gone.

**Cause.** Ctrl-C, and an exit from a SIGTERM handler, counted as the program's own end.

**Fix.** After either, the file stays unless the program has saved a checkpoint since.

**Test.** `tests/worker/test_rescue.py::test_it_stays_when_the_worker_is_stopped_before_it_has_saved`
