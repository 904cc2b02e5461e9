# On a full disk, a second save of one step dropped its new seeded state

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program recomputed its statistics after the last step, and saved again. `save` returned the path and wrote nothing.

**Cause.** A writer that is short of room looks for a file with the same run, step and root. The root does not cover seeded state.

**Fix.** The seeded state must match too. Another worker's file of that step serves only when no room can be made.

**Cost.** When several workers with different seeded state save one step on a full disk, one earlier file makes way.

**Test.** `tests/checkpoint/test_clean_up.py::test_a_full_disk_takes_new_seeded_state_of_a_step_that_is_saved`
