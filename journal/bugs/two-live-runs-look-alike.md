# Of two runs that train, `pull` can save the one that was given up

Subject: Operators. Rank 2. Open.

**Found by** a model, as what [the choice of a run](stray-run-ends-the-real-runs-checkpoints.md) leaves.

**How it shows.** `FILE` is of a run that was given up and trains on, and the new run was founded from a file. That one is behind `FILE`, or both have one member, or
both several. `pull` saves the former with status 0, and warns that the other was not saved.

**Fixed for `recover`.** A run knows which runs it was recovered from, and its status now says so. `pull` passes over a run from which
one at least as large was recovered. The size matters, since a `recover` by mistake must not end the checkpoints of 150 who went on.

**Why the rest stays.** A run that is founded from `FILE` has no such record, and a record would not help. Take one worker that trains on
in `FILE`'s run, and one that was founded from `FILE`. If an operator thought the first dead, the second is real. If somebody founded the
second by mistake, the first is. Every status and every file is the same in both. These are the third and the last case of the test.

**Saving both** was tried in de96da7, and [cost confirmed files](stray-run-ends-the-real-runs-checkpoints.md). For the same reason `pull`
fails, and does not turn to the other run, if the chosen one cannot be pulled. Saving the second only into spare room was not built:
a disk of the advised size has none.

**Tests.** In `tests/worker/test_checkpoint_salvage.py`: `test_a_recovered_run_is_chosen_unless_most_went_on_without_it`. The last cases of
`test_of_two_runs_that_train_the_real_one_is_chosen` and `test_a_later_run_that_cannot_be_pulled_does_not_cost_the_other_its_file` show the rest.
