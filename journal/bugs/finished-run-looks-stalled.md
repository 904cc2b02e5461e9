# `status` shows a finished run as stopped, and counts holders as workers

Subject: Views. Rank 4. Open.

**Found by** an independent test, by a model. Once the data has ended, it says that a step is overdue or that every trainer hangs, and exits with 3. A lab's `workers` includes its holders and standbys.

**Cause.** Only the trainers' and holders' copies of the sampler know of the end, and they do not tell their sidecars. The sums count every name that is asked for a report.

**Remedy, not tried.** Pass the end on with the trainers' progress, and show it in the place of a stall whose cause is `waiting`. Count only those that have a rank.

**Test.** `tests/known/test_status.py::test_a_run_whose_data_has_ended_is_not_shown_as_stopped`, and the next
