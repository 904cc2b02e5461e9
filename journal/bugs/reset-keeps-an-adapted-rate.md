# A reset of the inner optimizer kept a rate that the optimizer had adapted

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model, with the `ASGD` of `pytorch_optimizer`.

**Cause.** A reset takes back each number that a step has changed in the groups, but left the rate, momentum and decay to the scheduler, even where
there was none. After a restore or a repair, such an optimizer went on from its latest rate, and one that was not finite stayed so.

**Fix.** With no scheduler they are taken back like the rest. With one they are still its affair, since it works out each rate from the last. It
costs nothing.

**Test.** `tests/torch/schemes/test_inner.py::test_a_reset_takes_back_a_rate_that_the_optimizer_has_adapted`.
