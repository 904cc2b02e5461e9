# A worker that restarted during the drain stayed down

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With its new settings it reached the old run, and exited with status 2.

**Cause.** A mismatch was final, whatever run it was with.

**Fix.** If that run is being handed over or has stopped, the worker waits for the next one.

**Test.** `tests/cli/test_second_runs.py::test_a_worker_that_is_meant_for_the_next_run_waits_for_it`
