# Under a small budget, a join waits for a slow checkpoint

Subject: States. Rank 4. Open.

**Found by** a model's reading of [an earlier fix](join-refused-during-slow-checkpoint.md), of which it is the remainder.

**Cause.** A checkpoint needs all of one step, which can fill the donors' pools until it ends. A joiner that comes over 20 s later finds no room, and is refused after ten minutes.

**Tried.** Nothing. The donors could free each shard once the checkpoint has it, but it may need one again to mend a wrong donor's bytes, and other pulls share them. The bound of ten minutes keeps two stuck pulls from holding each other for ever.

**Test.** `tests/known/test_joins.py::test_a_join_does_not_wait_for_a_slow_checkpoint`
