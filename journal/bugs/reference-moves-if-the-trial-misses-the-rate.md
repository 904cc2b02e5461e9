# Each sync moved the reference of a wrapper whose rate the trial did not reach

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a did not do it.

**How it showed.** An L2-SP wrapper stepped an AdamW that had groups of its own, or stepped a scheduler too. In 40 steps its reference moved by 0.92 of its norm under DiLoCo, and 2.08 under streaming.

**Cause.** The trial put its tiny rate only in the outer groups, and only once. The pull then acted at the real rate, as a working copy's does.

**Fix.** The rate is set before each step of a trial, in every optimizer within the copy.

**Cost.** None was seen. [A rate in an attribute](reference-moves-if-the-rate-is-an-attribute.md) is still missed.

**Test.** `tests/torch/schemes/test_inner.py::test_no_sync_moves_the_reference_of_a_wrapper_with_its_own_rate`
