# A torchft heal fails if a large buffer changes through `.data`

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a buffer of 32 MB that `forward` writes, the heal timed out 4 times of 4, and a healthy replica took
no step for 26 s. So it is with 028297a.

**Cause.** The source [copies large tensors only once it has seen one change](torchft-heal-fails-with-batchnorm.md), and goes
by their `_version`, which such a write does not move.

**Fix.** The source also sums the bytes of its large tensors before it offers them, and again for a fifth of the time. That
alone lost a race: with the change seen 1.5 s late, 3 of 3 heals timed out, as the healer had shunned the source for its bad
blocks. Such a pull is now refused at once, since nobody can stand in for its authority, and the healer begins a new one.

**Options that lost.** To copy always would double every source's memory. To copy when a heal stalls would do so whenever a large state
is slow to hash.

**Cost.** A heal begins later by one pass over the state, which took 25 ms for each GiB on three cores. Values that only trade
places leave the sum as it was.

**Test.**
`tests/torch/test_torchft.py::test_a_source_whose_large_buffer_changes_through_data_heals_another`
