# A loader's process could free pinned memory that a join had left as garbage

Subject: Training. Rank 3. Fixed.

Found by a review of the GPU code, by a model, on the tests' stand-in for a GPU. It has not run on a real one. PyTorch records an event as
it frees such memory, which a forked child cannot do.

Once the adapter uses a device, each forked child now freezes the objects that it inherits, so its collector passes over them. Breaking the
one cycle would have left every other. Cost: a child never collects garbage from before its fork.

Test: `tests/torch/ranks/test_changes.py::test_a_child_of_a_process_with_a_device_collects_none_of_its_garbage`.
