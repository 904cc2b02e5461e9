# Deposits make back-to-back steps slower in the simulator

Subject: Group. Rank 4. Open.

**Found by** putting back the bound of the early sum, which deposits replaced: steps that follow each other at once must be a fifth shorter than without.

**How it shows.** Seven simulated trainers in three regions, with updates of 100 MB, take a step every 0.60 s with deposits and every 0.46 s without. The early sum took 0.29 s, at 8a0477d0. It costs only time, and only where a step of the group is shorter than that.

**Cause.** It is not known. The time is 0.60 s at 10 MB too, and the links are idle for 0.39 s of it, so something waits for a timer.

**Test.** `tests/known/test_sums.py::test_deposits_make_steps_a_fifth_shorter`
