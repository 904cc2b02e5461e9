# Where deleting frees no room, failing pulls deleted all earlier checkpoints

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** On a full disk under a snapshot, six pulls saved nothing and deleted six files.

**Cause.** [Each writer stopped after one deletion in vain](quota-deletes-all-earlier.md), but the next did not know of
it.

**Fix.** A writer that has deleted and still finds no room leaves an empty file, `.FILE.deleted-in-vain`. No writer
deletes for room while that is there, and the next whole draft removes it.

**Cost.** If another program took the room that was made, saving waits for a person, where one more deletion might have
helped. A file system that refuses the empty file as well is not protected.

**Test.** `tests/checkpoint/test_clean_up.py::test_where_deleting_frees_nothing_one_file_goes_until_a_save_succeeds`
