# Of two runs that train, `pull` can save the one that was given up

Subject: Operators. Rank 2. Open.

**Found by** a model, as what [the choice of a run](stray-run-ends-the-real-runs-checkpoints.md) leaves.

**How it shows.** `FILE` is of a run that was given up and trains on. The new run is behind `FILE`, or both have one member, or
both several. `pull` saves the former with status 0, and warns that the other was not saved.

**Why it stays.** What `pull` weighs today does not tell this from a real run beside a stray that was founded from its checkpoint.
Other evidence may: it does not weigh the last confirmed file. [One stall](one-stall-hands-the-timer-to-a-stray.md) leads here too.
Saving both was tried in de96da7, and cost confirmed files. Saving the second only into spare room has not been tried.

**Test.** The last case of `tests/worker/test_checkpoint_salvage.py::test_of_two_runs_that_train_the_real_one_is_chosen`
