# If most trainers hang, the sound ones wait for over 30 s

Subject: Group. Rank 4. Open.

**Found by** an independent test, by a model. Two trainers of three hung, with steps of 0.1 s, and the third waited 31 to 34 s. Under
streaming it waited 39 s.

**Cause.** The deadlines begin once half of the trainers have finished, or 30 s after the first has. Otherwise a joiner, or a worker
that skips an evaluation, would get a busy majority dropped as hung.

**Not tried.** Streaming knows that its trainer hangs, and could tell its sidecar.

**Test.** `tests/known/test_group.py::test_two_hung_trainers_of_three_cost_one_short_gap`
