# In two stories, not everybody trains again once the faults have ended

Subject: Group. Rank 3. Open.

**Found by** the simulator's seeds 1500006803 and 1500008750.

**How it shows.** The judge's time limit passes before every worker trains. It reports no wrong state. The cause has not been traced.

**Test.** An expected failure in `tests/known/test_stories.py`.
