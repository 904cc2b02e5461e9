# A joiner that had been paused was refused as too slow

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. A prepared replacement was paused for 25 s, and called `join` as it woke. In 13 of 33 joins it was told that its replay did not gain on the group, although an update took it 12 ms and a step took 150.

**Cause.** Its sidecar was still delivering the updates of the pause, so the backlog grew three times in a row. That verdict was final. A pause in any joiner's replay could do the same.

**Fix.** The verdict is a guess, so it now costs a pull, like any other trouble in a join.

**Cost.** A worker that really cannot keep up is refused after four pulls, and not one.

**Test.** `tests/worker/test_life.py::test_a_backlog_that_grows_while_a_pauses_updates_are_delivered_costs_only_a_pull`
