# Partly loaded memory passes for whole if the program cuts it into other arrays

Subject: States. Rank 2. Open.

**Found by** a model's reading of [an earlier fix](new-views-hide-a-partial-load.md), which admits it.

**How it shows.** After a failed pull, the program makes arrays with other bounds over the same memory, or wraps another library's buffer anew. `found` then accepts the mixture.

**Cause.** The mark is on each array's address and size. Marking ranges of addresses has not been tried.

**Test.** `tests/known/test_remainders.py::test_partly_loaded_memory_is_refused_however_it_is_cut`
