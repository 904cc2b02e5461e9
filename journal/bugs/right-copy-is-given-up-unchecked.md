# In one simulated run, a worker gives up a right copy

Subject: States. Rank 2. Open.

**Found by** fresh seeds of the simulator.

**How it shows.** Seed 2400006917 fails at 910298ba: "w6 gave up a right copy, though its holder could have checked it". It has not been tried on real processes.

**Cause.** It is not traced, and the judge may be at fault.

**Left to try.** Trace it on that commit, since seeds drift, and keep it as a staged story.

**Test.** `tests/known/test_seeds.py`
