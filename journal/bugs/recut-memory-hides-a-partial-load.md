# Partly loaded memory passed for whole if the program cut it into other arrays

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](new-views-hide-a-partial-load.md), which admitted it.

**How it showed.** After a failed pull, the program made arrays with other bounds over the same memory, or wrapped another library's buffer anew. `found` then accepted the mixture.

**Cause.** The mark was on each array's address and size, and went with the last numpy array.

**Fix.** `state/mixed.py` marks ranges of addresses. `found` refuses an array that shares a byte with one, and a load that succeeds clears what it has filled. A mark lasts as long as the memory's real owner, such as a `bytearray`, a mapping or a tensor's storage.

**Cost.** Nothing unless a load has failed. A `bytearray` is then freed only at the next `found`, join or restore. An owner that cannot say when its memory is freed, such as a DLPack capsule, is kept until that memory is loaded again.

**Tests.** `tests/torch/state/test_mixed.py`, `tests/transfer/test_failed_pull.py::test_partly_loaded_memory_is_refused_however_it_is_cut`
