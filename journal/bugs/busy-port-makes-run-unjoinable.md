# A second try to found a restored run made it unjoinable

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** After `AddressUnavailable`, the second `found` of a state that had grown began a run that no joiner
could enter, and whose checkpoints the same program could not restore.

**Cause.** The first try consumed the note of how the state had been built, and only a worker that had started put it
back.

**Fix.** The note is read and not removed. Putting it back on every path of error would have needed a handler in each
caller.

**Cost.** None.

**Test.**
`tests/state/test_sharing.py::test_a_second_try_to_found_a_grown_state_keeps_the_layout_that_the_run_began_with`
