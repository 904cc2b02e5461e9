# After a recovery's origin had died, the next `recover` took half a minute

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model. The origin left before the survivors had followed it. The run made no step for 28 s,
and a second `recover` was then refused with "Another recovery is under way".

**Cause.** The survivors' reservation lasted 30 s, whatever became of the origin. They also waited 15 s for its answer and 10 s for a pull
before they offered their copies again, although its host said that nobody was there.

**Fix.** After 2 s of such refusals, a survivor offers its copy again and ends its reservation.

**What stays.** If the origin's whole machine falls silent, [`recover` still waits](recover-denies-survivor-after-origin-dies.md) for those
25 s. That origin may only be cut off, and a second recovery would then start a rival run.

**Test.** `tests/lab/simulator/test_far_behind.py::test_a_run_can_soon_be_recovered_again_after_its_origin_has_died`
