# Under `torchrun`, the manual's sync of a 7B model cannot keep pace

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. On the one thread that `torchrun` gives, it needs 2.2
to 3.5 s in every 1.6. That was timed at a hundredth of the size, and scaled.

**Cause.** The outer step's arithmetic on the host. Only speed work could mend that, and none was
tried.

**Test.**
`tests/known/test_views.py::test_a_sync_of_a_7b_model_keeps_pace_on_the_one_thread_that_torchrun_gives`
