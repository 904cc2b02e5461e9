# A standby saved its disputed copy over the checkpoint

Subject: Checkpoints. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A bit flipped in a lagging standby's `apply`, and the trainer died. The standby knew that its roots differed from the logged ones. Its `save` still replaced the trainer's checkpoint, and `restore` loaded the flip.

**Cause.** `pull` and `recover` asked whether a copy was disputed, and a worker's own save did not.

**Fix.** Such a save goes beside the checkpoint, is marked as doubted, and says why.

**Cost.** If it was the trainer's bit that had flipped, the right copy is the one beside the checkpoint.

**Test.** `tests/worker/test_disputed_saves.py`
