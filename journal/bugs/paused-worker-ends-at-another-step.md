# A streaming worker that is paused near the end may report a later last step

Subject: Training. Rank 4. Open.

**Found by** an independent test, by a model.

**How it shows.** After a pause of 3 s, one worker ended 2 to 4 steps past the others in 9 of 39 runs on busy cores. The weights were equal.

**Cause.** It is not traced. The worker may wake into `_finished`, skip ahead and never report that step.

**Left to try.** Take the last step from the group's state.

**Test.** None.
