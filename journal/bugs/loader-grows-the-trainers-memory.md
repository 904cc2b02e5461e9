# With a loader's processes, a DiLoCo worker still takes more memory than the manual says

Subject: Training. Rank 4. Open.

What is left of [the loaders' copy of the state](loader-doubles-the-synced-state.md). They still keep the old pages of plain `DiLoCo`'s
outer momentum, which the optimizer allocates. Under streaming the trainer's own heap grew by about 500 MB more beside two loaders, for a
state of 800 MB. That went away with `MALLOC_MMAP_THRESHOLD_=131072`, and its cause was not traced.

Test: `tests/known/test_training.py::test_a_loaders_process_keeps_no_copy_of_the_outer_momentum`, which is expected to fail. The heap has no
test.
