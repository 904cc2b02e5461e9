# A join that hears only one proven member can return its flipped bit

Subject: States. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** If no second proven member answered within 3 s, `join` returned that member's bytes as verified.

**Cause.** It is what [comparing such a copy later](one-word-copy-is-not-compared.md) left.

**Fix.** `join` goes on asking until a second member answers or the next step's audit rules on the copy. After 60 s it refuses. The copy is on offer meanwhile, since it may have become the last.
If the others are dropped, it waits 10 s for an audit and then takes the only member's state, [as a joiner of any lone worker does](flip-passes-for-the-programs-change.md).

**Cost.** Such a join takes up to a step longer.

**Test.** `tests/lab/simulator/test_large_states.py::test_a_join_that_hears_only_a_flipped_member_does_not_return_its_state`
