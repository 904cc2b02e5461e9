# A last save that could not rename filled the disk with drafts

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Renames failed for 25 s after a notice, and all six earlier checkpoints were deleted for room. 22d16f27 kept them.

**Cause.** The save is tried every 2 s, and each try left its whole draft.

**Fix.** Once a draft is whole and synced, it deletes the unlocked drafts of the same worker that it supersedes, so at most two exist at once. With no locks, it spares a second-hand draft that its process did not write. The first form deleted a running pull's draft there, and the second forgot a restarted worker's.

**Cost.** Each save reads the header of any other draft beside it.

**Test.** `tests/checkpoint/test_clean_up.py::test_saves_that_cannot_rename_leave_one_draft_and_the_history`
