# A held-back worker vouched for itself, got sound samples skipped, and kept the last batch

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A worker with 1,000 times the rate was alone at an epoch's end. Once anybody joined, its offers counted in full, and the loss went from 0.006 to over 20.
Two such workers of five, whose gradients overflowed, got 272 of 12,000 sound samples skipped. One with the lowest rank was dealt the last batch for ever.

**Cause.** Being held kept a worker's offers out of the sum, and nothing else. It was dealt its own held batches for want of another checker, and their marks vouched for it. Its failures counted against their batches, and it got batches like anybody.

**Fix.** `Memory.checkers` decides what a held worker may get. It never gets its own held batches, or one that has failed, and no failure on it counts. While fresh batches are left it clears itself on those.
The last ones are kept for better workers. Only if all that are left are held do they check each other's batches, and not one that has also been out of line on unmarked batches. Otherwise the batches wait, and `status` says that every trainer is held back.
`recover` prefers an origin that is not held.

**Cost.** A sound worker that is held for a rare sample at the very end of the data, with no sound worker beside it, now waits for one to join.

**Tests.** `tests/outer/test_screening.py::test_nor_once_the_others_have_gone_even_with_its_own_held_batches`, `tests/data/test_held_batches.py` and `tests/outer/test_held_origin.py`.
