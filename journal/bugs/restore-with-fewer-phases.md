# A restore into a `SequentialLR` of fewer phases crashed

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. The saved state was loaded into any scheduler of the same class, and PyTorch raised
`IndexError`.

A scheduler that is nested otherwise now counts as a new one, and is played to the saved step. It costs nothing.

Test: `tests/torch/state/test_restore.py::test_a_schedule_may_have_another_number_of_phases`.
