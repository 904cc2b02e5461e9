# When most streaming workers had no gradients, the others were held back

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. The [guard against wild offers](one-wrong-rate-ruins-streaming.md) caused
it. An idle worker offers its shrinking rounding error, and the median was then that.

Workers whose last commit had no gradient now count with a size of 0, and nobody is held back while that is usual.

That guard was later [replaced](../wrong-rates.md). In the present one, idle workers and offers of zero have no say. A step whose gradient is all zeros counts as idle too.
Before it did, such a majority had the one that trained clipped by a fifth.

Test: `tests/torch/schemes/test_inner.py::test_the_only_worker_with_gradients_counts_beside_idle_ones`, and `test_rates.py::test_a_majority_whose_gradients_are_zero_holds_nobody_back`.
