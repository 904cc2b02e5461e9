# A last save that could not rename filled the disk with drafts

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Renames failed for 25 s after a notice, and all six earlier checkpoints were deleted for room. 22d16f27 kept them.

**Cause.** The save is tried every 2 s, and each try left its whole draft.

**Fix.** Once a draft is whole and synced, it deletes the last draft of its own process, if it supersedes that. At most two exist at once. The first form went by the witnesses' names, and on a file system with no locks it deleted a running pull's draft.

**Cost.** Each save reads the header of any other draft beside it.

**Test.** `tests/checkpoint/test_clean_up.py::test_saves_that_cannot_rename_leave_one_draft_and_the_history`
