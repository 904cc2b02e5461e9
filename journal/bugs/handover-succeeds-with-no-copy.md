# `handover` reported success when nobody could keep a copy

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The trainers are a pool's, and the holders crash or are restarted during the drain. The command exits with 0, and the recipe's next command deletes the only copy, which is a rescue file on a trainer's disk. One run ended at step 256, and its newest file then had step 65.

**Cause.** The leader ended the run whoever was left, and the command reported the end without asking who had saved.

**Fix.** The leader ends the run only while it hears a holder that has a verified state and is not leaving, or if every trainer can save. Once no holder is left, a record cancels the handover, and the run trains on. The command succeeds only after a member has said that its copy is in its folder. Otherwise it fails, and names the copy to keep. See [the design](../ending-a-handover.md).

**Test.** `tests/lab/simulator/test_handover.py::test_a_run_ends_only_while_a_holder_is_left_to_keep_it`, `tests/cli/test_carried_runs.py::test_a_handover_that_is_cancelled_in_its_drain_can_be_given_again` and `tests/cli/test_carried_runs.py::test_the_command_fails_and_names_the_only_copy_if_the_holder_dies_before_it_has_saved`
