# A group that had shrunk under a budget could never be joined again

Subject: States. Rank 3. Fixed.

Found by an independent test of checkpoints and joins, by a model. The manual admitted it. Two donors with
three eighths of a state each refused every join and repair, though a checkpoint from them worked.

Only a checkpoint could ask its donors to stay at a step, since a join must not stop training. But a group
that cannot grow or repair itself dies. A worker now asks too, once it has heard every member that it can and
their budgets together cannot hold the state. `transfer.pull` is still refused, with the numbers.

The cost is that training waits for that one pull, and both ends log it. A state with parts, or the default
budget, never comes to this.

Test:
`tests/lab/simulator/test_crowds.py::test_a_join_that_fits_no_pools_holds_up_one_step_for_no_longer_than_its_pull`,
which replaces the test of the refusal.
