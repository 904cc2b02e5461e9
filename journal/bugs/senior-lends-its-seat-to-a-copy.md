# The senior juror copied another program's state, and made it the run's

Subject: States. Rank 2. Fixed.

Found by the simulator (seed 2200030832). The senior juror fell behind the log, and pulled the state from three members whose `apply` had just begun to differ.
At the next audit their camp had the longest-serving juror, and so beat the two right ones.

**Cause.** Seniority stands for the run's program, and a copy says nothing of its holder's program.

**Fix.** A juror lends its camp no seniority from a load until an audit or a turn has matched that copy.

**Cost.** That one audit may wait for other jurors, as one does that lacks the senior.

Test: that seed, in `tests/lab/simulator/test_one_word.py::test_the_seeds_that_once_failed`.
