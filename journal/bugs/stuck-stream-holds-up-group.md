# On a GPU, the thread that syncs queues behind the trainer's stream

Subject: Training. Rank 3. Open.

Found by a review of the GPU code, by a model, on the tests' stand-in for a GPU. It has not run on a real one. With `outer_device`, and by
reading also with frozen weights on the GPU, a rank that is stuck in a collective gets its worker dropped.

Buffers did the same, and no longer do. The trainer now copies them to the host on its own stream, which costs one copy of up to 16 MiB in each step. The
test of that is `tests/torch/test_diloco.py::test_the_thread_that_syncs_reads_no_buffer_from_a_gpu`.

The thread needs its own stream, with events wherever it and the trainer hand over a tensor. The stand-in cannot show that such an order is
right, and a wrong one would corrupt weights, so it was not changed without a GPU.

Two more faults were read and not run. With FSDP2's offloading, `clip_norm` needs a CPU backend, which `"nccl"` alone lacks. Waiting for an
event may open a context on GPU 0. A third, a default dtype of bfloat16 under `Replica`, was mended by reading.

Test: `tests/known/test_training.py::test_the_thread_that_syncs_does_not_queue_behind_the_training`, which is expected to fail.
