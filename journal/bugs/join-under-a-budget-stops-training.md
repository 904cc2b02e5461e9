# A join that the donors' budgets cannot hold stops training for its whole pull

Subject: States. Rank 4. Open.

Found by an independent test of the fix that caused it, by a model. It is the price of [letting such a group
grow back](budget-group-cannot-grow-back.md), and breaks the promise that a join pauses nobody for over a
second. One slow joiner stopped training for 12.5 s.

One step of a state with no parts must be held somewhere while it travels. With no room for it, the only other
way is to refuse, and the group then never grows or repairs a member. Parts, or a budget that the donors can
cover together, avoid it.

Test: `tests/known/test_witness.py::test_a_join_that_fits_no_pools_holds_nobody_up`.
