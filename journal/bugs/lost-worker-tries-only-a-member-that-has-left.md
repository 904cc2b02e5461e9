# A worker that has lost track of the run tries only a member that has left

Subject: Group. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200007357. The cause is in 3bb0b7c too.

**How it showed.** A standby fell behind the log just as the only member that it could dial left. The operator opened the other members' ports, and the standby still never came back.

**Cause.** It left out the members that its last view marked as undialable, as long as that view had one that could be dialled. Without a view it could not learn that this one had left.

**Fix.** A worker with no current view tries those members too, after the rest.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_worker_that_fell_behind_tries_the_undialable_members_once_the_open_one_has_left`
