# An unreadable `FILE` stopped every save on a disk of the advised size

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. Once `FILE` was another user's, one more pull saved. After that every pull and
`worker.save` failed for lack of room, beside six earlier files.

**Cause.** Since f787bab such a file keeps its name, and no file could make way unless `FILE` opened.

**Fix.** The latest file beside it stands for it, if that is newer than `FILE` and whole. The last files of former runs stay.

**A wrong guess.** The first form took any file beside it, so that a former run's old file let the present run's earlier ones go.

**Cost.** None.

**Test.** `tests/worker/test_checkpoint_retention.py::test_earlier_files_make_room_beside_a_file_that_this_user_may_not_read`
