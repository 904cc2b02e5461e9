# In the simulator, a worker gives a shard that its own repair has begun to replace

Subject: States. Rank 3. Open.

**Found by** fresh seeds. Seed 1500003280 also fails at 1888eee.

**How it shows.** Several members fall behind together, and pull again. One opens its state for the new bytes, and then copies a shard for a peer as of its old step. The judge stops the story there.

**Cause.** Not traced. The copy is made by the simulator's model of the state reader, and we do not know whether the real reader can do the same.
If it can, the peer's comparison of roots should reject a torn shard. No wrong state has been seen.

**Test.** An expected failure in `tests/known/test_stories.py`.
