# An edit was outvoted by workers that had sat its step out

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Under Accelerate, every worker's loop lowered the rate in `editing` at the last step of an epoch, for which only one had a batch. Three workers went on at the old rate, and a pair stopped.

**Cause.** A worker with no batch commits without running its program's loop, and still counted as a trainer that had chosen not to edit.

**Fix.** Its claims of that step and the next say so, and it gives way to a declared edit as a standby does.

**Tests.** `tests/torch/test_lasting_edits.py::test_workers_that_sat_a_step_out_take_the_edit_that_followed_it`, `tests/roots/test_rule.py::test_so_do_trainers_whose_programs_have_missed_their_turn`
