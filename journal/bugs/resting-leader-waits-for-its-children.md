# A leader that rests waits for its children for good

Subject: Group. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200206376.

**How it showed.** The only member that could be dialled was taken for slow, and could not hand over. No step was taken again.

**Cause.** The children of a member that rests send their parts straight to the leader, but that member still waited for them before it said that it skips the step. A leader waits for that word from itself.

**Fix.** A member that rests waits for no child.

**Test.** `tests/lab/simulator/test_bad_links.py::test_a_leader_that_rests_does_not_wait_for_its_undialable_children`
