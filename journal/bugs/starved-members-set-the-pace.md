# Short stops that wander over the machines cut the syncs' pace to a third

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it showed.** Two of sixteen streaming workers at a time stopped for 0.8 s of every second, in bursts of 4 s. The syncs carried 0.27 to 0.38 of the training, and 0.81 to 0.93 if the bursts stayed on three machines. Nothing was lost.

**Cause.** The leader gives up on a member about as late as waiting would have ended. That voids all open sums, and so does the member's return. Rests outlast the bursts, so recovered members fill the third that may rest.

**Remedy, not built.** Seven changes of rule were tried, and none won both cases. See [fixed roles](../fixed-roles.md).

**Test.** `tests/known/test_pacing.py::test_short_stops_that_wander_cost_a_tenth_of_the_pace_at_most`.
