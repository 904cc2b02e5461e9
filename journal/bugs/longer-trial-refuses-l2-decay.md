# An inner optimizer with strong L2 decay was refused as one that undoes syncs

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** `CAME(weight_decay=0.1, weight_decouple=False)` was refused since eafe2b2, though it keeps no copy of the weights.

**Cause.** The trial's weights are up to 64 times its gradients, so the decay ruled the moments, and they remembered the old weights.

**Fix.** An optimizer is refused only if it also undoes a sync with no decay. A trial with no decay alone could miss copies that only decay makes.

**Cost.** A few more steps on tiny parameters at the start.

**Test.** `tests/torch/schemes/test_inner.py::test_decay_in_an_optimizers_moments_is_not_taken_for_a_copy`.
