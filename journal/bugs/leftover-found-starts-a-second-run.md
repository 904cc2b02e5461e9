# An old file `found` started a second run beside live neighbors

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker of a closed job came back with an old folder, and its run could take the shared checkpoint.

**Cause.** With that file, `train.py` asked nobody.

**Fix.** It calls `should_found`, and joins if a neighbor is live. Under `--closed` it waits for any that is silent. `found` looks once more after the restore.

**Test.** `tests/cli/test_second_runs.py::test_a_late_founder_joins_the_live_run_and_keeps_its_neighbors`
