# A damaged checkpoint was chosen at every start

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Its worker exited each time, beside sound checkpoints on the others.

**Cause.** Only its header was read.

**Fix.** It is read through before the claim, and passed over if it is damaged. A hung mount no longer keeps a waiting machine from joining either.

**Test.** `tests/start/test_choosing.py::test_a_damaged_checkpoint_gives_way_but_not_to_one_that_was_given_up`
