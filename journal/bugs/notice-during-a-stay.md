# A notice that came while training waited for a `pull` ended with no checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the operator's tools, by a model, 3 times of 3.

**How it showed.** The donors stayed at a step for a slow checkpoint. All got SIGTERM, and SIGKILL 30 s later. No `commit` returned,
and the pull died with them.

**Cause.** The wait for a stay never looked at the notice.

**Fix.** Once the notice is overdue, the donor ends its stay as it does before a repair, and applies the step.

**An option that lost,** by reading. Pausing the call before the step would keep the pull alive, but only the main thread's calls
pause, and under DiLoCo another thread applies.

**What the first fix broke.** A notice counted for the rest of the worker's life. Once all workers had saved on one and trained on, every `pull` that needed
a stay of over 5 s failed, as an independent test of the change, by a model, showed 2 times of 2. A notice now ends stays only until a `save` has followed it.

**Cost.** That pull loses the donor. A program that handles SIGTERM, never calls `save` and trains on serves no stay of over 5 s.

**Test.** `tests/worker/test_save.py::test_a_notice_ends_a_stay_for_a_checkpoint`, and `test_a_worker_that_has_saved_on_its_notice_stays_again`.
