# A kill before any standby has pulled an edit stops the run

Subject: States. Rank 2. Open.

**Found by** a model, while it put [edits into the log](../edits-in-the-log.md).

**How it shows.** The only trainer is killed after the update that follows its edit, and before a holder has pulled that. The holders keep the step from before the edit, and no worker can join. `recover` goes on from that step without the edit and the steps since, unless the operator restores a later save of the trainer's.

**Cause.** Until the first pull ends, the edited state has one copy, although its steps are decided.

**Tried.** A trainer that closes now waits for the pull. The block could wait too, but every edit would then stop the training for that long.

**Test.** `tests/known/test_edits.py`
