# A batch that ruined the weights at a round's end was never blamed

Subject: Training. Rank 3. Fixed.

**Found by** [the seeded stories](../streaming-books.md).

**How it showed.** With `inner_steps=1`, a streaming worker trained on such a batch, started again and got the same batch, for ever. With longer rounds the blame could fall on only the batches before it.

**Cause.** The group blames the reported batches of a lease that is given up as ruined. The trainer gave it up before it had reported that commit's batch, and its next report was for no lease.

**Fix.** The lease is given up together with its last report, which goes out until the group has ended it.

**Test.** `tests/outer/test_books.py::test_a_batch_that_ruins_the_weights_at_a_rounds_end_is_blamed`
