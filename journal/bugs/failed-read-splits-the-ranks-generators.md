# One failed read split the ranks' random numbers

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Under tensor parallelism, one read timed out on one rank. From then on the ranks dropped other activations: their losses differed in 51 of 60 steps, and their copies of a replicated layer by 0.06. Ranks that skip layers at random hung.

**Cause.** PyTorch draws a seed from the global generator whenever a `DataLoader` starts, and only the failing rank started again. Rank 0 also drew alone in `Replica`'s `after_step`.

**Fix.** The loader starts under its first batch's seed, and puts the generators back. `after_step` runs in the same way under several ranks.

**Test.** `tests/torch/ranks/test_generators.py`
