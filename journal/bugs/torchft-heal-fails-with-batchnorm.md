# A torchft heal failed while its source's forward pass ran

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** The healthy replicas then waited out torchft's timeout.

**Cause.** The source served live tensors, and BatchNorm's changed between their copy and their hash.

**Fix.** It serves copies of its small tensors, and of all once a large one's version changes. Always copying all lost:
it doubles the memory of a model on the host.

**Cost.** The source copies its tensors of up to 1 MiB for each heal.

**Test.** `tests/torch/test_torchft.py::test_a_source_that_trains_on_heals_another`
