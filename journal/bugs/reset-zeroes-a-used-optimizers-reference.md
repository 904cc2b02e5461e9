# A restore set the reference of an optimizer that had stepped before to 0

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. 028297a did not do it.

**How it showed.** An L2-SP optimizer took three steps before its DiLoCo was made. After a restore in that process its reference was 0, and the weights decayed from 1.0 to 0.0. Nothing was logged.

**Cause.** A reset zeroes each tensor of an optimizer that came with state from earlier steps, and then fills the copies of the weights. A reference is not among those.

**Fix.** In a third party's optimizer, a reset leaves a finite tensor alone if it is still in the state and has the checksum that it came with. The finder proposed to keep what resembles the weights. That would miss a reference that
they have left, and other constants such as EWC's Fisher information. A tensor's version would miss a write by a fused kernel.

**Cost.** One read of such an optimizer's state at the start and at each reset. The moments of a parameter that has had no gradient since then are kept too.

**Test.** `tests/torch/schemes/test_inner.py::test_a_reset_of_an_optimizer_that_was_used_before_keeps_its_reference`
