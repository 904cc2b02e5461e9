# `pull` deleted the last confirmed checkpoint, got no room, and saved nothing

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** On a disk with room for two, a backup had that file open. `pull` filled memory, deleted the file, still had no
room, and failed. It came with de96da7.

**Cause.** A deletion was taken for freed room. An open file or a snapshot frees none, and nothing brings the name back.

**Fix.** The pull into memory is undone, so that file is never deleted for room. Two repairs were weighed and not built. Writing
over the file's own blocks spoils the reader's copy, and still fails with snapshots. Asking whether it is open sees neither
snapshots nor other machines.

**Cost.** [The older bug](one-save-stops-all-checkpoints.md) is back. It refuses, and loses no file.

**Test.** `tests/checkpoint/test_writers.py::test_the_last_confirmed_file_stays_if_deleting_it_would_free_nothing`
