# The log confirmed a checkpoint with a flipped frozen weight

Subject: States. Rank 1. Fixed.

**Found by** an independent test, by a model. 3bb0b7c did not have it.

**How it showed.** A streaming donor tells `pull` the root of its seals, and one such root that the log holds decides the vote. Frozen weights are the program's, so a
change to them is no damage, and the donor did not check them before it gave that root. A file with a flipped bit then had two witnesses.
A joiner beside two sound donors was refused in three runs of five.

**Fix.** The donor hashes those parts too. If one differs from its seal it gives no such root, and its copy is voted on like any other.
A rolling join still takes such a donor's kept roots for its bytes, so it may blame its own `apply` and pull the state whole. That costs only time.

**Test.** `tests/outer/test_frozen_flips.py::test_the_log_confirms_no_checkpoint_that_has_it`
