# A held worker dropped the first batch of its next lease

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After about one held offer in thirty, a batch that `commit` had called used was in no part of the weights.

**Cause.** A merge read the group's news and the lease at two moments. If the verdict came between them, the trainer took the new lease, trained one batch, and only then saw the order to drop its work.

**Fix.** The lease is part of the news. Besides, whatever makes a trainer drop its steps now ends their lease in the same call.

**Test.** `tests/torch/schemes/test_kept_work.py::test_a_verdict_that_lands_during_a_merge_drops_no_batch_of_the_next_lease`.
