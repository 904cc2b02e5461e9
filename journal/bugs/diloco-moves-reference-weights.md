# Both DiLoCos moved the weights that an inner optimizer decays towards

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the clients, by a model. 028297a did not do it.

**How it showed.** An optimizer kept the pretrained weights in its state and pulled towards them, as L2-SP does. The weights ended at 2.75 for 2.0, and the "pretrained" 1.0 had become 3.5 and 1.5.

**Cause.** Every tensor of its state that resembled the weights was taken for a working copy, which follows each sync.

**Fix.** Each such tensor is tried at a rate of 1e-10, with the weights moved away from it. If both stay as they are for 256 steps, it is a reference, and is left alone. Among
pytorch-optimizer's, that changes only Prodigy's `p0`, which stays as it did at 028297a.

Judging by the 12 steps of the existing trial was not built: MADGRAD with a high momentum pulls back too slowly for it, and a patient `Lookahead` not at all.

**Cost.** Up to a second at the start, for such an optimizer. A reference is still moved if its pull does not go with the rate, or if the optimizer cannot be tried even
[with its first state](reference-made-at-once-moves-with-the-model.md). One
that was made from an empty model is not filled.

**Test.** `tests/torch/schemes/test_inner.py::test_no_sync_moves_the_weights_that_an_optimizer_decays_towards` and `test_a_copy_that_is_slow_to_pull_the_weights_back_is_still_one`
