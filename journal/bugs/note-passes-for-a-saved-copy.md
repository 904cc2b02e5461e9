# A handover's note passed for a saved copy, so the last survivor could not be recovered

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One member was paused in a drain, and the others were killed while they wrote their copies. `recover --cancel-handover` refused, and the logs advised restarting the only worker that held the state. Doing so went from step 67 back to 6. 22d16f27 recovered the run.

**Cause.** The note is written before the copy, and three of the four places that read it did not ask whether the copy exists.

**Fix.** All ask `Ballot.has_copy_of`, or look for the file. A note alone only makes `--cancel-handover` necessary.

**Test.** `tests/start/test_notes.py::test_a_note_without_its_copy_does_not_rule_out_a_recovery`
