# A DiLoCo's standby was promoted with the buffers of the day that it joined

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A standby whose model had a BatchNorm did not take on a member's integer and unsynced buffers when it was promoted.

**Cause.** The standby noted its seeded state as the join ended. The adapter then wrote the group's averages into the buffers, which passed for the program's own choice.

**Fix.** The standby notes it again once the adapter has completed its load.

**Tests.** `tests/torch/state/test_own_seeded.py::test_what_a_load_writes_is_not_the_programs_choice`
