# `recover` started from a member that nobody could dial

Subject: Group. Rank 3. Fixed.

**Found by** an independent record of clients under faults, by a model. A hidden and an open survivor held the same state. The new
run started from the hidden one, and neither the other nor any replacement got in. 028297a does the same.

**Cause.** Equal survivors were ordered by name. The origin is the only juror, which every joiner must dial.

**Fix.** Among those with the chosen state, one that is not hidden comes first, if it is a juror or its own `apply` has matched.

**Test.** `tests/lab/simulator/test_nat.py::test_a_run_is_recovered_from_a_survivor_that_can_be_dialled`
