# A repair wrote into arrays that were not in the state

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** If `apply` left read-only arrays, a repair fetched a part three times and blamed `apply`. Under a
budget it never ended.

**Cause.** A load made writable arrays in their place, which entered the tree only in `begin`. A repair in place never
calls that.

**Fix.** A load of the tree's own description copies the read-only arrays and puts the copies in the tree at once. No
value changes.

**Cost.** One copy of those arrays in each repair.

**Test.** `tests/state/test_sharing.py::test_a_repair_of_read_only_results_writes_into_the_state_itself`
