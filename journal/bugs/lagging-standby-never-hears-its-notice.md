# A standby that was behind did not hear its notice

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** Its `apply` took 0.3 s, and a step 0.2 s. It was still in `wait` 60 s after its SIGTERM.

**Cause.** A call paused only when no news was waiting.

**Fix.** Once the notice is overdue, a standby also pauses after each step that it publishes. It then saved after 5 s.

**Cost.** It saves the step that it has reached, and not the newest that it has heard of.

**Test.** `tests/worker/test_save.py::test_a_notice_ends_the_wait_of_a_standby_that_lags`
