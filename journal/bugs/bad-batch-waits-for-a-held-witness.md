# A bad batch was tried for ever if only one worker was not held back

Subject: Training. Rank 3. Fixed.

**Found by** [the seeded stories](../streaming-books.md).

**How it showed.** The epoch never ended. The one sound worker failed on that batch again and again.

**Cause.** In a group of two or more, a batch is given up only once it has failed on two workers. A held worker gets no batch that has failed, and at the data's end it gets none with which to clear itself.

**Fix.** Once the batch's epoch has no fresh one left, held workers do not count as possible witnesses. Until then they may still be cleared, so the rule stays as it was.

**Test.** `tests/outer/test_books.py::test_a_bad_batch_is_given_up_although_the_only_other_worker_is_held`
