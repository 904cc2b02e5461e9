# Sharing a tensor again under another strategy can crash a read

Subject: Training. Rank 3. Open.

**Found by.** A model that read what the journal admits.

**How it shows.** A program shares its model's memory, changes PyTorch's sharing strategy, and sends the model to another process while a joiner reads it. The trainer dies of a segmentation fault.

**Cause.** [Shared memory gets no second owner](../holding-memory.md), and PyTorch unmaps it.

**Tried.** Nothing. A second mapping would take a descriptor for each tensor during every read.

**Test.** `tests/known/test_adapter.py::test_a_read_outlives_a_tensor_that_is_shared_under_another_strategy`
