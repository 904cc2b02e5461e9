# Of two runs that train, `pull` can save the one that was given up

Subject: Operators. Rank 2. Fixed.

**Found by** a model, as what [the choice of a run](stray-run-ends-the-real-runs-checkpoints.md) leaves.

**How it shows.** `FILE` is of a run that was given up and trains on, and the new run was founded from a file. That one is behind `FILE`, or both have one member, or
both several. `pull` saves the former with status 0, and warns that the other was not saved.

**Cause.** No ranking of runs is right. Take one worker that trains on in `FILE`'s run, and one that was founded from `FILE`. If an operator
thought the first dead, the second is real. If somebody founded the second by mistake, the first is. Every status and every file is the same in both.
`pull` also failed, and did not turn to the other run, if the chosen one could not be pulled.

**Fix.** [`pull` saves every run that trains](../every-run-is-saved.md), and the file stays with its own.

**Tests.** `tests/checkpoint/test_runs.py::test_of_two_runs_that_train_both_are_saved_and_the_file_stays_with_its_own`, and
`test_a_run_that_cannot_be_pulled_does_not_cost_the_other_its_file` beside it.
