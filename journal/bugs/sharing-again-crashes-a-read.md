# Sharing a tensor again under another strategy could crash a read

Subject: Training. Rank 3. Fixed.

**Found by.** A model that read what the journal admitted.

**How it showed.** A program shared its model's memory, changed PyTorch's sharing strategy, and sent the model to another process while a joiner read it. The trainer died of a segmentation fault.

**Cause.** [Shared memory gets no second owner](../holding-memory.md), and PyTorch unmapped it.

**Fix.** Each read maps that memory a second time with `mremap`, which takes no descriptor. A file's private mapping, which PyTorch also calls shared, gets a second owner. Mappings are not kept between reads, since other shared memory could take the same address. If the kernel has no room for one, the memory is read where it lies.

**Cost.** Only a model in shared memory pays, with page faults in each read. A hash of 48 MiB took 9.7 ms instead of 3.5, the best of nine on four busy cores.

**Test.** `tests/torch/test_memory.py::test_a_read_outlives_a_tensor_that_is_shared_under_another_strategy`
