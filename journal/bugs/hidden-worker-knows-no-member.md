# A worker behind NAT never finds a group whose members were all replaced while it was away

Subject: Group. Rank 3. Limit.

**Found by** a model's reading of [the fix for other workers](absent-worker-knows-no-member.md).

**How it shows.** It keeps its state and says that it has no majority, until it is restarted with new neighbors.

**Why no fix is possible.** No member can dial it, and every address that it knows is dead. So no packet can pass either way, and there is no central service to ask. A neighbor that is never replaced avoids this.

**Test.** `tests/known/test_remainders.py::test_a_hidden_standby_finds_a_group_that_was_replaced_while_it_was_cut_off`
