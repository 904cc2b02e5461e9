# Streaming workers that stopped at one step got different synced weights

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. The fastest worker was cut off for 4 s. Seventy steps later all left the loop at the same `worker.step`, and its `synced()` held one sync more than the others'.

**Cause.** The syncs that are due go by a trainer's position in the schedule, and the program goes by its step. A commit after a lost lease, or with no batch, moved only the position. That gap closed only for a worker that was behind the others.

**Fix.** A commit that is neither a step nor a rest moves nothing. After a rest, steps do not move the position until they have caught up with it.

**Test.** `tests/outer/test_books.py::test_a_commit_that_is_no_step_leaves_no_gap_between_step_and_position`
