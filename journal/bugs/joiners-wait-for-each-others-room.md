# Joiners under a small budget waited 10 s for each other

Subject: States. Rank 4. Fixed.

**Found by** an independent test, by a model. With a budget under the state's size, three founders took 11 to 23 s, and two took 2 s.

**Cause.** Before a pull asks its donors to stay at a step, it waits 10 s for the members that it knows of and that do not yet serve. It counted other joiners among those, and they waited for it.

**Fix.** Another joiner counts only once it holds the whole state.

**Test.** `tests/lab/simulator/test_tight_pools.py`
