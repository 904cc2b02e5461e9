# One idle worker of three switched the guard against wild offers off

Subject: Training. Rank 4. Fixed.

Found by an independent test of the fixes, by a model. [Leaving idle workers out](idle-majority-silences-the-trainers.md) caused
it, since the upper median of the two that were left was the wild one.

They now count with a size of 0. It costs nothing.

That guard was later [replaced](../wrong-rates.md). In the present one, idle workers and offers of zero have no say.

Test: `tests/torch/schemes/test_inner.py::test_the_only_worker_with_gradients_counts_beside_idle_ones`.
