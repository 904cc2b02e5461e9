# Two faults in a row can cost more than 3 s

Subject: Group. Rank 4. Open.

**Found by** [an independent record of clients](../independent-check.md), by a model. It had gaps of 3.1 to 5.6 s.

**Mended.** If the leader died while a trainer hung, its successor took the election for part of the step, and the deadline was three times
that. In the simulator this cost 3.8 s, and now costs under 3.

**What is left.** A machine that falls silent just before a hung trainer's deadline is noticed only a second later, so the two waits add up.
Both would have to be far shorter, and a third fault would defeat that too. Two silent deaths up to 2.2 s apart cost 1.8 s at most.

In seed 64001988 a leave comes 10 ms after a silent death, and the gap is 3.12 s. The sums there are overlapped, so [silence is waited out for 2 s](../waiting-out-stops.md), which leaves a second fault little room. The seed passes at 67e736cb.
A streaming trainer's overlap hides such a gap.

**Tests.** `tests/lab/simulator/test_pace.py::test_the_leaders_death_does_not_lengthen_the_wait_for_a_hung_trainer`, and
`tests/known/test_group.py::test_a_death_at_the_end_of_the_wait_for_a_hung_trainer_shares_its_gap`, which is expected to fail, as is
`test_a_leave_just_after_a_silent_death_shares_its_gap` beside it.
