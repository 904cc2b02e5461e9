# One idle worker of three switched the guard against wild offers off

Subject: Training. Rank 4. Fixed.

Found by an independent test of the fixes, by a model. [Leaving idle workers out](idle-majority-silences-the-trainers.md) caused
it, since the upper median of the two that were left was the wild one.

They now count with a size of 0. It costs nothing.

Test: `tests/torch/test_streaming.py::test_workers_with_no_gradients_do_not_say_what_offer_is_usual`.
