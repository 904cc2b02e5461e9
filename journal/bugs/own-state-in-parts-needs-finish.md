# A state of one's own in parts crashed without `finish`

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** Written as the manual says, it was pulled whole and then raised `AttributeError` in a join and in
`restore`.

**Cause.** The protocol of a load in parts inherited `finish`, and three callers called it regardless.

**Fix.** The protocol asks only for `begin` and `settle`, and one function ends a whole load of either kind.

**Cost.** None.

**Test.** `tests/transfer/test_loads.py::test_a_state_in_parts_needs_no_finish`
