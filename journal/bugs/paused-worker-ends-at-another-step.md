# A streaming worker that was paused near the end could report a later last step

Subject: Training. Rank 4. Fixed.

**Found by** an independent test, by a model, and again by [the seeded stories](../streaming-books.md), in 25 of 1,000.

**How it showed.** After a pause of 3 s, one worker ended 2 to 4 steps past the others in 9 of 39 runs on busy cores. The weights were equal.

**Cause.** A worker that woke skipped ahead to the last sync, less the group's idle commits. But that count lags behind the syncs, and the worker's own commit counted as a step although its batch had been dealt again.
The others follow such a step once it is reported, which was too late if the data had just ended. In over half of the stories, some worker showed a step at which nobody had had a batch.

**Fix.** Only a commit with a batch is a step, and no worker skips beyond the last step that anybody has reported. The group's state stops counting steps when the data ends, and each worker takes its last step from there.
So `worker.step` can go back at the very end, if the worker's last steps were dropped.

**Test.** `tests/outer/test_books.py::test_a_worker_that_pauses_near_the_end_has_the_others_last_step`, and every story.
