# A DiLoCo run whose trainers all hung looked healthy

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** 40 s after every streaming trainer had hung, `stalled` was 0, `trainer_step` rose, `status` exited with 0, and nothing was logged.

**Cause.** Each worker's thread went on with the steps that only compare timings, and those counted as progress.

**Fix.** Every member's note already says whether its trainer hangs. If all have said so for 10 s and five usual steps, each worker and standby
reports a stall with the cause `waiting`. `trainer_step` is the last step that applied an offer. Stopping those steps instead would have kept joiners from their ranks.

**Test.** `tests/torch/schemes/test_streaming.py::test_status_says_that_training_has_stopped_while_every_trainer_hangs`.
