# In a container, file cache that was read twice counted as used memory

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model. With 63 of a cgroup's 64 GiB in clean cache, a model that needed 72 MB was refused. The same figure turned off early pulls, and the copy that a repair keeps in memory.

**Cause.** Only the inactive list counted as free, and a second reading moves a file to the active one.

**Fix.** Both lists count, as they do in the host's `MemAvailable`, less the pages that are dirty or being written.

**Test.** `tests/worker/test_backup.py::test_free_memory_is_the_least_that_anything_allows`
