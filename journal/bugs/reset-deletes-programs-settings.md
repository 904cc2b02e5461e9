# A reset of a third party's inner optimizer deleted numbers that the program had put in its groups

Subject: Training. Rank 3. Fixed.

Found by an independent test of the fixes, by a model. The [reset](fresh-optimizer.md) caused it, by putting back every number as
it was when the adapter was built. A loop that read its own `initial_lr` then raised `KeyError`.

Only numbers that have changed within the optimizer's `step` are now put back. It costs a look at the groups around each step of such an
optimizer.

Test: `tests/torch/schemes/test_inner.py::test_a_roll_back_goes_on_as_a_new_process_would`.
