# Holders that woke with a majority stayed in the run that had been recovered

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** Two of three holders are paused, and the operator recovers the run. They wake, evict the others, and keep the old step. A later trainer that asks them trains from that step.

**Cause.** A worker never left a run that had its majority, unless it was the only member.

**Fix.** It also leaves one in which no trainer is left, unless that run has passed the recovered one's start.

**Test.** `tests/lab/simulator/test_operator.py::test_holders_that_wake_with_a_majority_move_to_the_recovered_run`
