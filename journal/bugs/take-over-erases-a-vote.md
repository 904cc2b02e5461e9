# `take-over` erased a vote that had been sent

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two runs started with no `--force`.

**Cause.** The command wrote back the note that it had read before the worker voted.

**Fix.** Every change of a note is one locked read, change and write, which never clears a vote.

**Test.** `tests/start/test_notes.py::test_take_over_keeps_a_vote_that_was_cast_while_it_looked`
