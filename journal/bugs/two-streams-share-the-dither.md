# Two streams of a GPU shared the dither's table without any ordering

Subject: Training. Rank 3. Fixed.

**Found by** a reading of the code against PyTorch's rules for CUDA streams, by a model. It was never seen on a GPU.

**How it shows.** With `outer_device="cuda"`, the sync thread could round its synced weights differently from the group's, and the worker then had to repair itself.

**Cause.** The table was cached by its length and its device. The sync thread's pieces have 2^24 values, as Llama 7B's attention matrices do, so both threads used one entry.
The trainer made it anew 16 to 32 times a round, and its kernels queue behind the optimizer's step. The sync thread could therefore read the table before it had been written.

**Fix.** Nothing is cached. The dither repeats after 65,536 values, so each call makes one period on its own stream and adds it to each row of that length. The bits are the same.
A table for each device, waited for once, would also have been right. It would save one small kernel in each call, and need a lock and a wait.

**Cost.** These are the best of nine calls on one core of a busy host. The old code also made a temporary as large as the values.

| values | before | after |
| --- | --- | --- |
| 1,000 | 0.019 ms | 0.024 ms |
| 2^19 | 0.24 ms | 0.13 ms |
| 2^24 | 71 ms | 7.5 ms |

**Test.** `tests/torch/schemes/test_dither.py::test_no_call_reads_what_an_earlier_one_wrote`
