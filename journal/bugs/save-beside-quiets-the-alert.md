# A save that goes beside the checkpoint keeps the alert for old checkpoints quiet

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model, as a lead. Another model reproduced it.

**How it showed.** A state gained NaN, so each save went beside the checkpoint, which stayed sound and grew old. `checkpoint_timestamp_seconds` still moved, so `SwarmfillCheckpointOld` did not fire.

**Cause.** A worker reported the time of every save that returned, wherever its file went.

**Fix.** It reports only a save that took the name, and so does `pull`, which had the same fault. If another worker has just saved a later step there, that one has reported it, and the alert takes the latest of all workers.

**Test.** `tests/worker/test_save_reports.py`
