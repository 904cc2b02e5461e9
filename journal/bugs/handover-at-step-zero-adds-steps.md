# A handover before the first step made the next run skip some

Subject: Training. Rank 4. Fixed.

**Found by** [the seeded stories](../streaming-books.md).

**How it showed.** The next run began a few steps into its schedule, although nothing had been trained.

**Cause.** A drain's commits bring syncs about, and are no steps. The state knew that from the last step that anybody had trained, but took 0 to mean an early checkpoint, which lacks that number.

**Fix.** The state always stores the number, and only a missing one is unknown.

**Test.** `tests/outer/test_books.py::test_a_handover_before_the_first_step_adds_none`
