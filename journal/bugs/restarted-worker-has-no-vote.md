# A worker that died before it wrote its note could not vote

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** In a pair, each waited for the other.

**Cause.** The trainer wrote the note after the run had ended.

**Fix.** The sidecar stores a [provisional note](../handover.md#the-note-has-one-writer) before the drain. A member that the command cannot dial stores it when it hears of the drain.

**Test.** `tests/start/test_notes.py::test_a_founder_with_no_copy_passes_its_role_on_and_votes`
