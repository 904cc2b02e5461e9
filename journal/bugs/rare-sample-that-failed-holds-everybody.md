# A rare sample whose batch had once failed got every worker held back

Subject: Training. Rank 3. Fixed.

**Found by** [the seeded stories](../streaming-books.md), in 4 of 2,000.

**How it showed.** A sound sample made an outsized offer, and its batch had earlier failed for some other reason, such as one overflow. Each worker that trained on it was held back and dropped its unsent work.
The epoch never ended, and once the fresh batches were gone every worker stayed held, including any that was added.

**Cause.** A held batch gets a mark, which excuses the same size on the worker that checks it. The mark was ignored on any batch that had ever failed, although it may be the later of the two.

**Fix.** A failure takes the mark away, and a later mark counts.

**Test.** `tests/outer/test_books.py::test_a_rare_sample_counts_although_its_batch_has_failed_once`
