# A joiner was blamed for lacking a declared edit

Subject: States. Rank 4. Fixed.

**Found by** an independent test, by a model. 81ce9419 has it too.

**How it showed.** The trainers edited at every step, and a pull took about a step. The joiner logged that its replay gave other bytes, and after three such copies it raised `NotReproducible`, with advice about its `apply`.

**Cause.** A joiner that has replayed up to a step compares its root with the members'. They had edited that step, and the mismatch counted against the joiner.

**Fix.** If the log holds an edit of that step, the copy has only fallen behind. It is pulled again, and nothing counts against it.

**What is left.** A witness answers with the edited root a moment before the log holds the edit. A mismatch in that moment still counts, and it takes three in a row to stop a worker. The join may [still be refused](frequent-edits-keep-joiners-out.md), for the true reason.

**Cost.** None.

**Test.** `tests/worker/test_editing.py::test_a_joiner_that_replays_up_to_an_edit_is_not_blamed_for_lacking_it`
