# A save that goes beside the checkpoint keeps the alert for old checkpoints quiet

Subject: Operators. Rank 4. Open.

**Found by** an independent test, by a model, as a lead. Another model reproduced it.

**How it shows.** A state gains NaN, so each save goes beside the checkpoint, which stays sound and grows old. `checkpoint_timestamp_seconds` still moves, so `SwarmfillCheckpointOld` does not fire. Nothing is lost.

**Cause.** A worker reports the time of every save that returns, wherever its file went.

**Tried.** Nothing. A fix must still count a save that went beside only because another worker had just saved a later step.

**Test.** `tests/known/test_alerts.py`
