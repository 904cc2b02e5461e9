# A limit of steps that was never reached slowed the schedule

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Three Accelerate workers with `epochs(3, steps=170)` ended at step 60, at 0.67 of the peak rate.

**Cause.** The limit counts the group's steps, and was compared with one process's.

**Fix.** It is compared with the group's. A schedule that follows the data ends where one process with the same limits would have left it. To ignore the limit would run a schedule that was made for it past its end.

**Cost.** With a limit that equals the planned steps, the schedule now follows the steps under Lightning too.

**Test.** `tests/torch/integrations/test_own_code.py::test_a_schedule_ends_where_one_process_would_have_left_it`
