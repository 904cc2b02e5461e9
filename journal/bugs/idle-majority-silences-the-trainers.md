# When most streaming workers had no gradients, the others were held back

Subject: Training. Rank 2. Fixed.

Found by an independent test of the fixes, by a model. The [guard against wild offers](one-wrong-rate-ruins-streaming.md) caused
it. An idle worker offers its shrinking rounding error, and the median was then that.

Workers whose last commit had no gradient now count with a size of 0, and nobody is held back while that is usual. A majority that sends gradients of exact zeros would still
do the same.

Test: `tests/torch/test_streaming.py::test_workers_with_no_gradients_do_not_say_what_offer_is_usual`.
