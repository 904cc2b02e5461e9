# One writer's fast clock spoils the spacing of a bucket's earlier checkpoints

Subject: Operators. Rank 3. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** After one save from a machine whose clock was months ahead, every later checkpoint had a negative age. Thinning could then no longer spread them over time.

**Cause.** A manifest's time is later than all that its writer has seen, so the error was passed on.

**Fix.** Ages are by the server's clock.

**Tests.** `tests/checkpoint/test_buckets.py`.
