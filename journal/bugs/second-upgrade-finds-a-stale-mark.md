# After an undo and a second upgrade, a restart waited for a checkpoint that never existed

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A run went from 22d16f27 to this release, saved, went back, was upgraded again, and was killed before its next save. The job then waited for good.

**Cause.** The mark `saved-since` was empty, and 22d16f27 does not delete it in a handover.

**Fix.** The mark names the handover that it follows.

**Test.** `tests/start/test_choosing.py::test_a_save_after_one_handover_does_not_count_for_the_next`
