# Under both DiLoCos, a warning of the program was shown at every step

Subject: Training. Rank 4. Fixed.

Found by an independent test of the adapter, by a model. Each step entered `warnings.catch_warnings`, which makes Python forget what it has
shown.

The schedulers are now stepped as `Replica` steps them, which needs no filter. It costs nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_warning_of_the_loop_is_shown_once`.
