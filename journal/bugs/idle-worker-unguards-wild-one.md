# One idle worker of three switched the guard against wild offers off

Subject: Training. Rank 4. Fixed.

Found by an independent test of the fixes, by a model. [Leaving idle workers out](idle-majority-silences-the-trainers.md) caused
it, since the upper median of the two that were left was the wild one.

They now count with a size of 0. It costs nothing.

That guard was later [replaced by a comparison of rates](../wrong-rates.md), in which gradients play no part.

Test: `tests/torch/test_rates.py::test_a_sound_workers_rate_is_left_alone`.
