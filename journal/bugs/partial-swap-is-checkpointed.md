# A swap of one layer through `.data` reached checkpoints

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Only four parameters were sampled, so a pull during a validation saved weights that
no step had.

The middle 64 bytes of every trained parameter on the CPU are now sampled too. A context for the program to enter would leave the default
wrong. Cost: 1.5 ms a step for 300 parameters, on one busy core. A change to only some values of a parameter can still escape, and so does
any swap on a GPU.

Test: `tests/torch/test_rolling.py::test_a_swap_of_any_one_parameter_is_noticed`.
