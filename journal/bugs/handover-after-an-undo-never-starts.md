# After an undo, the next handover never started its run

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Each worker marked its fresh note as used.

**Cause.** It took the undone run's checkpoint for the next run's, by its step.

**Fix.** The note is compared by descent.

**Test.** `tests/start/test_sequences.py`
