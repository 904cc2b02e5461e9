# A flipped bit beside a hung senior juror stops steps for longer than 3 s

Subject: States. Rank 3. Fixed.

Found by a review of the project's own record, by a model. The senior juror and the flipped one could be the
run's program against any number, so the audit waits until the senior is dropped. The simulator shows 8 s, and
real runs showed up to 21 s. Going on without it would let another program's gradients count where they are
now known to be contested. One repair of 31 s under a budget, in the same record, was not traced.

**Tried.** The step went on with no verdict, from the two jurors that agree. The gap fell under 3 s, and the story "wait for the seniors" then used
a gradient of another program. The two show the leader the same roots: a silent senior, one juror with A, and the rest with B. So the stall is the price of a right
answer, and the change was undone.

**Fix.** The flipped worker votes with its seal ([logged roots](../logged-roots.md)), so nothing is contested and the gap is under 3 s. The step still waits for [a flip inside `apply`](large-flip-waits-for-a-hung-senior.md), unless the senior had sealed that step. Waiting is the safe end there, and the manual lists it.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_flip_beside_a_hung_senior_proven_member_costs_one_short_gap`
