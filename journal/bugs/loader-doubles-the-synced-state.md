# A loader's processes kept a second copy of the synced weights

Subject: Training. Rank 3. Fixed.

Found by an independent test of the adapter, by a model. They are forked after the join, and kept the old pages of each part that a sync
then rewrote.

While a worker lives, a forked child now finds zeros in the synced weights and in `DiLoCo`'s copy. The advice is withdrawn afterwards, since
a program may restore and then fork. `synced()` raises in such a child. The momentum of `DiLoCo`'s outer optimizer was
[mended later](loader-grows-the-trainers-memory.md).

The finder's program then failed with the C library's defaults. With a state of 800 MB the worker grew by 1,171 MB, against 1,528 before and 461 with no loader. The loaders then held 100 MB each, and the rest
was the trainer's own heap: with `MALLOC_MMAP_THRESHOLD_=131072` it grew by 449 MB. That heap turned out not to depend on the loaders.

Test: `tests/torch/schemes/test_streaming.py::test_a_loaders_process_keeps_no_copy_of_the_synced_weights`.
