# Two juniors of another program outvote the senior while a right copy lags

Subject: States. Rank 2. Open.

**Found by** a run of fresh seeds, by a model. Seed 1100041175 fails at cf18f49.

**How it shows.** Two members of three have an `apply` that matched at first, and differs from step 10 on. The state is large, and the audit that finds this comes at step 24.
A joiner holds the right state of step 9, and has just woken from a pause of 8 s. The audit waits for its root for 2.4 s and three hashes, by when it has reached only step 10.
The two then outvote the longest-serving juror, and the run goes on with their program.

**Cause.** Two voices against one look like a flipped bit in the one. A second right voice would show two programs, and the senior's would win. The wait for a worker with no rank is bounded,
so that a slow standby cannot hold up the repair of an ordinary flip. Why this joiner gained only one step in that time was not traced.

**What would fix it.** An outvoted senior could keep its state until a lagging copy has been heard. A longer wait would only move the bound. Neither was tried.

**Test.** `tests/known/test_stories.py::test_two_juniors_of_another_program_do_not_outvote_the_senior_beside_a_lagging_copy`
