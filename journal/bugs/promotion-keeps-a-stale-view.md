# A promotion kept stale seeded values that shared memory with a changed one

Subject: States. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The seeded state held a buffer and views of it, and a standby set one view. After its promotion the other views were as they had been at its join.

**Cause.** Entries that share memory or an object were kept or replaced together, so that none would be detached.

**Fix.** The unchanged ones among them take the member's values in place, whether they are arrays or containers.

**What remains.** A change is found by comparing bytes, so a write of the same bytes is not one. A buffer that contains the changed view has itself changed, so any stretch of it that no other entry names stays the standby's own.

**Test.** `tests/worker/test_reseeding.py::test_entries_that_share_memory_or_an_object_stay_attached_and_are_not_stale`, and the one after it.
