# A roll-back in one process kept the later rate and moments

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. After a restore of step 100 at step 300, both DiLoCos kept step 300's rate, and
Adam kept the spike's moments.

Schedulers were wound only forward, and only a repair reset the optimizer. Every load now makes the optimizer new and winds the schedulers
either way. An optimizer that has not yet stepped under the adapter keeps what the program loaded into it, since that works today. It costs
nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_roll_back_goes_on_as_a_new_process_would`.
