# A loss or a weight from numpy ended every DiLoCo worker

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. The values reached the encoder of the notes as they were, on the thread that syncs.

Both DiLoCos now make Python floats of both, and the settings that are whole numbers take numpy's too. It costs nothing.

Test: `tests/torch/schemes/test_inner.py::test_numbers_from_numpy_and_tensors_are_numbers`.
