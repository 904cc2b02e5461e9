# An unreadable `FILE` stopped every save on a disk of the advised size

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. Once `FILE` was another user's, one more pull saved. After that every pull and
`worker.save` failed for lack of room, beside six earlier files.

**Cause.** Since f787bab such a file keeps its name, and no file could make way unless `FILE` opened.

**Fix.** The newest whole file beside it that can be read stands for it, and stays. The last files of former runs stay too.

**Two wrong guesses.** The first form looked only at files that are not earlier ones, so a former run's old file let all of the present run's
go. The second, a92b7c5, took only a file newer than `FILE`, [which a full disk never gets](unreadable-file-on-a-full-disk-saves-nothing.md).

**Cost.** None.

**Test.** `tests/checkpoint/test_retention.py::test_earlier_files_make_room_beside_a_file_that_this_user_may_not_read`
