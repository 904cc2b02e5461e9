# Without file locks, two writers of a handover's note could erase a vote

Subject: Operators. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** On Lustre without `flock`, or NFS with no lock daemon, `take-over` and a worker could each read the note and then write it.

**Cause.** The update went ahead unlocked there.

**Fix.** Writers there take turns by making a folder. One that has not changed for 30 s is taken for a killed writer's, since nothing on such a file system tells that from a paused one.

**Cost.** A start after a kill in mid-update waits 30 s there.

**Test.** `tests/start/test_notes.py::test_updates_take_turns_where_the_file_system_has_no_locks`
