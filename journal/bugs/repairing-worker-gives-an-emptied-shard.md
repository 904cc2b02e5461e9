# A worker that was pulling gave a peer a shard that it lacked

Subject: States. Rank 1. Fixed.

**Found by.** The simulator's seeds 1500002034, 1500003280 and 1500035018, at 22d16f27.

**How it showed.** A worker that was still pulling copied a shard that it did not have yet, and sent it to another joiner as one of its step. The real state reader does the same. The peer's roots then fail for that part, so it fetches the part again and blames a sound worker. No wrong state was seen.

**Cause.** A worker that is pulling tells its peers which shards it lacks, and only the peers heeded that. Two kinds of order got past it:

- An order that was sent before the worker withdrew its old state waited in the read queue, and was served from the first step of the new pull (1500003280).
- A worker that had fallen back to a whole pull numbered the lacking shards in the whole layout, and a peer read the numbers as those of the layout in parts (the other two).

The first guess was a read that outlived the withdrawal. Those were already cancelled.

**Fix.** A published step now carries the lacking shards and their layout into the read queue, which refuses any copy of one, and any copy in another layout. The simulator and the real reader share that queue.

**Tests.** `tests/transfer/test_partial_donors.py`, on the real reader.
