# A reference whose pull had a warm-up moved with the model

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. 028297a did not do it.

**How it showed.** An L2-SP optimizer began to pull after 20 steps, or the program raised its strength from 0. On two DiLoCo workers the reference went from 1.0 to 1.4, and the weights
ended at 2.4 for 2.0. Nothing was logged.

**Cause.** [The fix for a patient `Lookahead`](patient-lookahead-taken-for-a-reference.md) took a tensor that had no effect in 12 steps for a working copy. A trial in which nothing happens proves neither.

**Fix.** Such a tensor is left alone, as at 028297a, unless a trial shows it at work. For that trial, each whole number above 256 among the optimizer's attributes and groups is set to 12. It is a working
copy if it then changes and pulls the weights back in one step, at a rate of 1e-10. A reference that is only renewed now and then does not pull at that rate. Among pytorch-optimizer's 131 optimizers, alone and under
`Lookahead(k=500)`, no verdict changes.

The finder tried 256 steps in place of 12. That mended the short warm-up, but not a strength of 0.

**Cost.** Another trial of up to 256 tiny steps at the start, for an optimizer that has both such a tensor and such a number. Slow weights whose period is above 256, and is a constant in the code or
no whole number, are taken for a reference, as at 028297a.

**Test.** `tests/torch/schemes/test_inner.py::test_no_sync_moves_the_weights_that_an_optimizer_decays_towards`
