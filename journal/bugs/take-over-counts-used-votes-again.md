# `take-over` counted used votes again

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A founder that had already founded was named again, and started a second run with the same votes.

**Cause.** The command made a used note pending.

**Fix.** A note that was used stays so. Only `--force` founds from it again.

**Cost.** Outside a closed job, a founder that dies just as it founds now needs `--force`.

**Test.** `tests/start/test_notes.py::test_take_over_does_not_revive_a_note_that_was_used_while_it_looked`
