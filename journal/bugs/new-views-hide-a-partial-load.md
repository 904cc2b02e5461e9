# New views of a partly loaded state could found a run

Subject: States. Rank 2. Fixed.

**Found by** a model's reading, in an independent test.

**How it showed.** A state was slices of one flat array. After a failed pull the program sliced it anew, and the check that `found` makes let the mixture pass.

**Cause.** The mark of a partial load was on the array objects, and went with them.

**Fix.** The mark is on each array's address and size, and lasts as long as the numpy array that owns the memory. It has [since been put on ranges of addresses](recut-memory-hides-a-partial-load.md).

**Test.** `tests/transfer/test_failed_pull.py::test_new_views_of_the_same_memory_are_refused_too`
