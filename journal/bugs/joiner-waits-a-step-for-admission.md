# One of several joiners waits a whole step for its admission

Subject: Group. Rank 4. Open.

**Found by** the simulator: `swarmfill lab simulate --seed 770001725 --trace` says "promise 5: w7 took 3.60 s to join". The limit is
3.56 s. There is no fault, a step and a transfer each take 1.5 s, and seven workers join within about 2 s.

**Cause.** Not established. w6 begins at 5.10 s and is admitted at 7.19 s, just after step 4. w7 begins 0.08 s later and is admitted at
8.74 s, just after step 5 and after three later joiners. So it seems to miss one step's verification and to wait for the next.

**Tried.** Nothing.

**Test.** `tests/known/test_stories.py::test_a_join_among_several_is_quick_although_steps_are_slow`
