# The simulator's judge took a flip that undid another for a verified copy

Subject: States. Rank 4. Fixed.

**Found by.** The simulator's seeds 1500026021 and 1700001013, at 22d16f27.

**How it showed.** The judge said "w2 gives up a right copy on w1's word".

**Cause.** In both, a bit flips in a lone founder, and a joiner copies that state, which is [the run's by then](flip-passes-for-the-programs-change.md). The very same bit then flips in the joiner, since the model has only one bit to flip in each block. That gives the bytes that the run would have had with no fault.

The joiner finds that its state has changed since it was verified, and pulls again. That is right: it takes nobody's word, and no worker ever verified those bytes.

**Fix.** The judge no longer protects a copy that was wrong when it was verified, and that its holder's own flip has changed since. A worker whose own two flips cancel is [protected as before](second-flip-undoes-the-first.md).

**Tests.** `tests/lab/simulator/test_judge.py::test_a_wrong_copy_that_a_second_flip_makes_right_is_repaired_like_any_change`
