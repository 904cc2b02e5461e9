# The file that a holder's save had returned was deleted by a save of the same step

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In a recorded load, a holder printed "Saved" with a path that was gone a moment later. The step itself was in the current checkpoint.

**Cause.** [The earlier fix](saved-url-is-already-deleted.md) spared such a file only if the second save also went beside the checkpoint.

**Fix.** It stays until a later step supersedes it.

**Cost.** One more file until the next step is saved. It makes way on a full disk.

**Test.** `tests/checkpoint/test_clean_up.py::test_a_name_that_a_save_has_returned_outlasts_another_save_of_that_step`
