# An unreadable `FILE` stopped every pull on a disk that was already full

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model, 2 times of 2.

**How it showed.** The disk had room for eight, as advised, and the run had been restored once, so it was full between pulls. `FILE` became
another user's. Three pulls of three failed with "No space left on device", beside six earlier files, and did not name the cause.

**Cause.** [The earlier fix](unreadable-file-fills-the-advised-disk.md) let files go only once a newer one lay beside `FILE`. That one needed room.

**Fix.** The newest whole file that can be read stands for `FILE`, even an earlier one, and is spared. So a step that this user can restore
is always left.

**What it refuses.** With nothing to delete but that file and the last files of former runs, the writer fails and deletes nothing. The
message now says that `FILE` cannot be read.

**Cost.** None.

**Tests.** `tests/checkpoint/test_retention.py::test_earlier_files_make_room_beside_a_file_that_this_user_may_not_read` and
`tests/checkpoint/test_writers.py::test_a_full_disk_names_a_file_that_this_user_may_not_read`.
