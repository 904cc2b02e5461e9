# A founder that was replaced during its restore still founded

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two runs trained, although all could reach each other and shared one folder.

**Cause.** It acted on the note that it had read before the restore.

**Fix.** It restores first, then looks, and then uses up the stored note under its lock.

**Test.** `tests/start/test_notes.py::test_a_founder_that_was_replaced_on_disk_no_longer_wins`
