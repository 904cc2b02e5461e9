# The log advised a `recover` that dropped a later checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A woken machine held step 65, and the waiting ones had saved step 266.

**Cause.** Neither the advice nor the command compared the survivors with the checkpoints.

**Fix.** Both do. The advice is then to restart the survivor, and `recover` refuses unless `--from` names it.

**Test.** `tests/cli/test_second_runs.py::test_recover_does_not_drop_a_later_checkpoint_unless_it_is_told_to`
