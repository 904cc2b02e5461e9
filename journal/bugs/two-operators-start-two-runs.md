# Two operators whose calls share no survivor start two runs

Subject: Operators. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** the project's own record of recovery. Each recovers the run from its own side of a
partition, and the two runs never meet.

**Cause.** Each side sees exactly what it would see if the other were dead.

**Tried.** No fix can refuse the second call without also refusing a recovery after real deaths,
since the two look the same, and no service outside the group could choose. Calls that share a
survivor exclude each other, and `recover` asks every member that any survivor names. After the
partition, joining one run to the other would discard steps that were confirmed.

The same holds for `take-over --force`, and for a restore by hand, beside workers that are only paused or cut off. Each looks for a live run just before it founds, and cannot see one that is out of reach.

**The safe end.** Both runs go on, and [`pull` saves both](../every-run-is-saved.md) wherever it can reach them, with status 5.

**Test.** `tests/lab/simulator/test_operator.py::test_two_runs_that_two_operators_have_recovered_are_both_saved`
