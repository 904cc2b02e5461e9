# With two runs that trained, `pull` saved the former one, or stalled

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of checkpoints, by a model.

**How it showed.** A lone worker woke after its run had been founded again, and trained on. Every pull then saved its step
with status 0, some after 30 s, and none saved the real run.

**Cause.** The addresses of every run that trained went to one puller, which took the highest step and mixed their votes.

**Fix.** `pull` chooses one run, names it to the puller, and warns of the other. The first fix saved both, the later one first,
and [let a stray run end the checkpoints](stray-run-ends-the-real-runs-checkpoints.md). That file has the present rule.

**Cost.** One run is not saved, and [it can be the real one](two-live-runs-look-alike.md).

`pull` has since stopped ranking runs, and [saves each](../every-run-is-saved.md).

**Test.** `tests/checkpoint/test_runs.py::test_of_two_runs_that_train_both_are_saved_and_the_file_stays_with_its_own`
