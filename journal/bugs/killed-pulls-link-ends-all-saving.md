# With room for two, one killed pull ended all saving

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A pull was killed after it had linked the old file as `-earlier`. Every later pull failed for want of room. 22d16f27 went on.

**Cause.** That link counted as a file that could make way, so the whole draft was kept beside the checkpoint, and never took its name.

**Fix.** Only files whose deletion frees room count.

**Cost.** None.

**Test.** `tests/checkpoint/test_clean_up.py::test_with_room_for_two_a_killed_pulls_link_stops_no_pull`
