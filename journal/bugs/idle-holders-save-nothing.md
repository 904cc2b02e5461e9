# Idle holders skipped every save, and a finished fleet's checkpoint was up to half an hour old

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The workers were scaled to zero, and the checkpoints' volume was replaced. Three holders were stopped in order, exited with 0, and left no file. A revocation never reached their checkpoint, so the revoked worker joined the restored run. After a run's end, `export` gave a model with a loss of 4.09 for 0.33.

**Cause.** A holder skipped a save if its step was the one that it had last saved, and saved only at its interval, a handover or a stop. The rule for rescue files trusted an earlier save too.

**Fix.** A holder looks at the place. It skips a save only if the current checkpoint is whole, and has its run, step, root and revocations. It also saves when the data ends and when the last trainer goes. A save that fails, or a look that finds nothing, ends the trust in an earlier save there. A save over a checkpoint of the same step keeps that one's revocations.

**Cost.** An idle holder hashes its state and reads its checkpoint through at each interval, and at its stop. In a bucket it lists the objects instead of reading them.

**Test.** `tests/outer/test_save_times.py`
