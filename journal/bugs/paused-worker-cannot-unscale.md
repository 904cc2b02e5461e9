# A DiLoCo worker that had missed a round crashed if its loop called `unscale_`

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. The gradient was dropped without a step, so the scaler still took it for unscaled.

Dropping a gradient now clears that too. It costs nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_gradient_that_was_unscaled_and_then_dropped_leaves_no_trace`.
