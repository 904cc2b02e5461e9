# A standby could still replace a member's seeded state

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A standby saved a step that a member had saved, and its older seeded state won. That happened if it had applied no update yet, or if both saves went beside another run's checkpoint.

**Cause.** A join publishes its state before the worker stands by, so the save passed for a member's. And only the current checkpoint was compared.

**Fix.** The save itself asks whether the worker is a standby. A file or manifest beside the checkpoint gets the same comparison as the current one. So does a file that becomes an earlier one, which a second test found.

**Cost.** A standby that saves beside a member's file reads that file through.

**Test.** `tests/worker/test_saved_seeded.py::test_a_standby_that_has_only_joined_replaces_no_members_seeded_state`, and `tests/checkpoint/test_clean_up.py::test_a_members_seeded_state_also_stays_beside_another_runs_checkpoint`
