# When most streaming workers had no gradients, the others were held back

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. The [guard against wild offers](one-wrong-rate-ruins-streaming.md) caused
it. An idle worker offers its shrinking rounding error, and the median was then that.

Workers whose last commit had no gradient now count with a size of 0, and nobody is held back while that is usual. A majority that sends gradients of exact zeros would still
do the same.

That guard was later [replaced by a comparison of rates](../wrong-rates.md), in which gradients play no part.

Test: `tests/torch/test_rates.py::test_a_sound_workers_rate_is_left_alone`.
