# Two newcomers hear of a stall only from each other, and `recover` calls the run alive

Subject: Operators. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200200387.

**How it showed.** Most voters had died, and the leader said so. But two members with no rank yet said only that a step was overdue, so `recover` refused for good.

**Cause.** A member with no rank takes the cause of a stall from the member that feeds it. These two fed each other.

**Fix.** It takes the cause from the leader, unless its source has a rank or a vote.

**Test.** `tests/lab/simulator/test_left_behind.py::test_two_newcomers_that_follow_each_other_learn_that_the_majority_is_lost`
