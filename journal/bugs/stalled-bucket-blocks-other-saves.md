# A stalled request to a bucket blocks the process's other saves

Subject: Operators. Rank 4. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A save hung while another thread waited for a listing.

**Cause.** `Checkpoint.whole` was a `cached_property`, which in Python 3.11 has one lock for all instances.

**Fix.** It is cached without a lock.

**Tests.** `test_a_reader_whose_checkpoint_is_replaced_takes_the_new_one` in `tests/checkpoint/test_buckets.py`.
