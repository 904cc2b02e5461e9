# A holder did not write its checkpoint at a handover

Subject: Operators. Rank 2. Fixed.

**Found by** a model that followed the manual as a user.

**How it showed.** A run was handed over at step 390, and its trainers' machines were replaced, with their handover folders. The holder's `--checkpoint` held step 98, so a restore from the obvious file lost the rest.

**Cause.** A handover ends the holder by an exception on its own thread, which skipped the last save.

**Fix.** That thread writes the checkpoint after the handover's copy, or without one if the holder has no folder. It is a last save, so a refusal is tried again for a minute. The copy is not marked as followed by a checkpoint, since both hold one step.

**Test.** `tests/outer/test_holder_storage.py::test_a_holder_writes_its_checkpoint_at_a_handover`
