# With a loader's processes, a DiLoCo worker took more memory than the manual says

Subject: Training. Rank 4. Fixed.

**Found by** an independent test of the adapter, by a model. It is what was left of [the loaders' copy of the state](loader-doubles-the-synced-state.md).

**Cause.** The loaders kept the old pages of plain `DiLoCo`'s outer momentum. Only mappings that the adapter had made were marked to be wiped in a
fork, and the optimizer allocates that one.

**Fix.** A forked child now lets go of the pages itself, whoever allocated them. The parent's memory is no longer marked at all. It costs nothing.

**A wrong guess.** A streaming trainer's heap seemed to grow by 500 MB beside two loaders. With 800 MB of weights on one core, it held 674 to 1,382 MB
more between steps with no loader, and 1,287 to 1,380 with two. With `MALLOC_MMAP_THRESHOLD_=131072` it held 553 to 608. But the peak was 2,900 to 2,985 MB
in all four settings. So that is freed memory, about the size of the gradients, which the C library keeps for the next step.

**Test.** `tests/torch/schemes/test_diloco.py::test_a_loaders_process_keeps_no_copy_of_the_outer_momentum`.
