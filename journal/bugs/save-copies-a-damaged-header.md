# A new save copied a flipped bit from the checkpoint that it replaced

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** One bit flipped in a checkpoint's header. A new `pull` of the same step passed its checksum, and had that bit in a buffer.

**Cause.** A pull or a holder takes the seeded state of a checkpoint of the same step, and read only its header.

**Fix.** It reads that file through first, if its seeded state differs.

**Cost.** One more read of the file in that case.

**Test.** `tests/checkpoint/test_late_saves.py::test_a_save_takes_no_seeded_state_from_a_damaged_checkpoint`
