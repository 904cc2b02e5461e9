# A step waited without a deadline for a named member that could not get the last total

Subject: Group. Rank 3. Fixed.

**Found by** a model, in the simulator, while it tested [slow routes](../slow-routes.md).

**How it showed.** A member with no owner at home was back on trial, and its last total crept over a slow route. The next step had not ended after 20 s.

**Cause.** A step may go without a third of the members, less those that are named and lag. That member was one of those, so it used up its own room. And the step's last deadline began with its ruling, which waited for that member's gradient.

**Fix.** A member that is counted already needs no further room. The last deadline also begins when a holdout lags.

**Cost.** None was measured. That member's offer goes with a later sync.

**Test.** `tests/lab/simulator/test_slow_routes.py::test_a_step_ends_although_a_member_that_it_awaits_cannot_get_the_last_total`
