# An edit that changed the gradients' length ended the standbys

Subject: States. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two `Replica` trainers unfroze a layer in `editing`. Their standbys raised `ProtocolError`, and so did a trainer that had been paused.

**Cause.** An outdated copy was presumed intact, so it replayed the next update, of the new length, before it had the new plain values.

**Fix.** No copy that lacks an edit applies the update that follows it. See [the design](../edits-in-the-log.md).

**Tests.** `tests/torch/test_lasting_edits.py::test_a_standby_takes_an_edit_that_changes_the_gradients_length`
