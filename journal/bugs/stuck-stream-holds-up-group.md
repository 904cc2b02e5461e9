# On a GPU, the thread that syncs queued behind the trainer's stream

Subject: Training. Rank 3. Fixed.

**Found by** a review of the GPU code, by a model, on the tests' stand-in for a GPU. With `outer_device`, or with frozen weights on the GPU, a rank that was stuck in a
collective got its worker dropped. Buffers did the same, until the trainer copied them to the host itself.

**Fix.** The thread runs on the library's side stream. No stream waits for another. Each of the two threads waits on the host for its own work before it hands a
tensor over: the trainer after it has copied a part, and the thread after the outer step and after a repair. Events between the streams were rejected, since a wait
for a stuck stream would hold up the side stream too.

**Cost.** With `outer_device`, a `commit` that copies a part waits for its optimizer step. It has not run on a real GPU.

Two more faults were read and not run. With FSDP2's offloading, `clip_norm` needs a CPU backend, which `"nccl"` alone lacks. Waiting for an
event may open a context on GPU 0.

**Tests.** `tests/torch/schemes/test_streaming.py::test_the_thread_that_syncs_does_not_queue_behind_the_training` and
`tests/torch/schemes/test_diloco.py::test_the_thread_that_syncs_reads_no_buffer_from_a_gpu`.
