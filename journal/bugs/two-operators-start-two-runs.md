# Two operators whose calls share no survivor start two runs

Subject: Operators. Rank 2. Open.

**Found by** the project's own record of recovery. Each recovers the run from its own side of a
partition, and the two runs never meet.

**Cause.** Each side sees exactly what it would see if the other were dead.

**Tried.** No fix can refuse the second call without also refusing a recovery after real deaths,
since the two look the same, and no service outside the group could choose. Calls that share a
survivor exclude each other, and `recover` asks every member that any survivor names. After the
partition, joining one run to the other would discard steps that were confirmed.

**Test.** `tests/known/test_group.py::test_two_operators_on_two_sides_of_a_partition_start_one_run`
