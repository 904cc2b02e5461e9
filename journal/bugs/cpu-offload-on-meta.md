# A joiner on `meta` with `CPUOffloadPolicy` crashed in its first forward pass

Subject: Training. Rank 3. Fixed.

Found by a review of the GPU code, by a model, on the tests' stand-in for a GPU. It has not run on a real one. Its shards were given memory
on the mesh's device. Those that FSDP2 offloads now get it on the host. It costs nothing.

Test: `tests/torch/ranks/test_changes.py::test_shards_on_meta_that_are_offloaded_get_memory_on_the_host`.
