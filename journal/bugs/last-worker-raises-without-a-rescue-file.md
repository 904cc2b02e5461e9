# A worker that raised, or whose sidecar died, took the last copy with it

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Two trainers were killed while the third was on a batch, which then raised: 120 steps went with no
file. In another test the sidecar of a lone member was killed, with the same result.
In a third, a dropped worker woke as the last survivor, and its `commit` raised `WorkerClosed`.

**Cause.** `close` never wrote a file, and a worker knew only the members of its last commit. An error while it put its
state back also skipped the file in silence.

**Fix.** Every end passes through `Engine.keep_last_copy`. After a crash it leaves the group, and writes the file unless
the log then shows a member that stays. Leaves are ordered by the log, so of workers that all raise at once the last one
writes. An uncaught exception gets there also in a program that never closes its worker. Each step of the end logs its
own failure.

**Cost.** A worker whose sidecar has died cannot know of other copies, and always writes the file before it raises.

**Test.** `tests/worker/test_last_copies.py::test_a_worker_that_raises_before_it_hears_that_the_others_went_keeps_its_state`,
`tests/worker/test_last_copies.py::test_of_workers_that_all_raise_at_once_the_last_to_leave_keeps_its_state`,
`tests/worker/test_last_copies.py::test_a_worker_whose_sidecar_is_killed_keeps_its_state`
