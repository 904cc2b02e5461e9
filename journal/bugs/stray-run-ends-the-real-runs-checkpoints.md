# A run founded by mistake ended the real run's checkpoints

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** A lone stray trained at an address that the timer listed. With room for two, its file took the room for good.
With ample room it displaced the real run's earlier files, and one that was founded from `FILE` took that name. It came with
de96da7.

**Cause.** `pull` saved both runs, first the one that was entered later, whatever its step or size.

**Fix.** It saves one run again, and warns of the other. It prefers a run that is not behind `FILE`, then one with several
members, then `FILE`'s own, then the one entered last. Saving the other into free room only would have needed exceptions in both
the making of room and the thinning, and was not built.

**Cost.** [Where the choice is wrong](two-live-runs-look-alike.md), the real run is not saved.

`pull` has since stopped ranking runs, and [saves each](../every-run-is-saved.md).

**Test.** `tests/checkpoint/test_runs.py::test_of_two_runs_that_train_both_are_saved_and_the_file_stays_with_its_own`
