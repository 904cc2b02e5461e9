# Under plain `DiLoCo` with a 16-bit model, an idle majority held back the only trainer

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. The [fix for streaming](idle-majority-silences-the-trainers.md) had passed
it over, on the guess that an idle worker's offer is zero here. It is the rounding to the model's dtype.

That guard was [replaced](../wrong-rates.md). In the present one, a worker with no gradient has no say.

Test: `tests/torch/schemes/test_inner.py::test_the_only_worker_with_gradients_counts_beside_idle_ones`.
