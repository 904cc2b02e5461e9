# After a reload, a streaming worker's step could go back

Subject: Training. Rank 4. Fixed.

Found by reading, by a model. It was set to the step of the last sync, which may be `overlap` behind. It now goes back only if the group
itself has. It costs nothing.

Test: `tests/torch/schemes/test_streaming.py::test_a_reload_does_not_take_the_step_back`.
