# A torchft heal fails if a large buffer changes through `.data`

Subject: Connectors. Rank 3. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a buffer of 32 MB that `forward` writes, the heal timed out 4 times of 4, and a healthy replica took
no step for 26 s. So it is with 028297a.

**Cause.** The source [copies large tensors only once it has seen one change](torchft-heal-fails-with-batchnorm.md), and goes
by their `_version`, which such a write does not move.

**Tried.** Nothing was built. To copy always would double every source's memory. The server finds the change by its hashes,
and could ask for the copy then.

**Test.**
`tests/torch/test_torchft.py::test_a_source_whose_large_buffer_changes_through_data_heals_another`
