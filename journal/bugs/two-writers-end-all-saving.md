# Two writers on a full disk ended all saving for good

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Three workers saved to one path on a disk with room for five files. Within 40 s, every save and pull failed, beside four earlier files that could have gone. 22d16f27 went on.

**Cause.** One writer deleted a file, and another took that room and finished. The first then left [the mark of a deletion in vain](failing-pulls-delete-the-history.md), which only a save removes.

**Fix.** If another writer is busy, or has placed a file since the deletion, the room was not made in vain. The writer takes its mark back and tries again. With no locks a busy writer does not show, so each also clears the mark once its file is in place.

**Cost.** Two more listings of the folder, only on a full disk.

**Test.** `tests/checkpoint/test_clean_up.py::test_room_that_another_writer_has_used_was_not_made_in_vain`
