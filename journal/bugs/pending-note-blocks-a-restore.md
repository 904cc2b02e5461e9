# A machine that had missed the run after a handover blocked its restore

Subject: Operators. Rank 3. Fixed.

**Found by.** Reading the code, by a model.

**Cause.** Its note was still pending, so it went straight to `join`, and never told the others that it held nothing.

**Fix.** It first asks them. A later checkpoint of a run that continues the note's, there or on its own storage, ends the note. If they are not up yet, its `join` fails after `founder_wait_s`, and its next start asks again.

**Test.** `tests/start/test_restart.py::test_a_pending_note_gives_way_to_a_checkpoint_of_the_next_run`
