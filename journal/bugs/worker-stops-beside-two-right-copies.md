# A worker stops although two others could have shown which state is right

Subject: States. Rank 3. Open.

**Found by** the simulator's seed 1400005225.

**How it shows.** The worker is stopped, and not repaired. The cause has not been traced.

**Test.** An expected failure in `tests/known/test_stories.py`.
