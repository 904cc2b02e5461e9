# With two runs that trained, `pull` saved the former one, or stalled

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of checkpoints, by a model.

**How it showed.** A lone worker woke after its run had been founded again, and trained on. Every pull then saved its step
with status 0, some after 30 s, and none saved the real run.

**Cause.** The addresses of every run that trained went to one puller, which took the highest step and mixed their votes.

**Fix.** `pull` takes the run that a worker entered last, and names it to the puller. It then saves the other beside `FILE`,
and warns. Saving only the later run lost: one that was founded by mistake would end the real run's checkpoints. So if the
later run is behind `FILE`, the other is placed as usual.

**Cost.** Two pulls each time, for as long as both train.

**Test.** `tests/worker/test_checkpoint_salvage.py::test_of_two_runs_that_train_both_are_saved`
