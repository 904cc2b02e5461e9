# `take-over` under a strict umask locked the worker out

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The worker could not read root's note, and advised deleting it.

**Cause.** The note had a writer of its own.

**Fix.** It uses `net/files.py`. The error no longer advises deleting a vote.

**Test.** `tests/start/test_notes.py::test_a_note_is_stored_under_a_strict_umask_where_no_folder_can_be_synced`
