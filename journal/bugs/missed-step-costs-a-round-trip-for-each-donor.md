# A step that a joiner has just missed costs it a round trip for each donor

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200000467. The cause is in 3bb0b7c too.

**How it showed.** A join on healthy links took 2.49 s. Twice the joiner chose a step that ended before its request arrived, and each time it needed 0.67 s to give that step up.

**Cause.** It asked the eight donors for the step's description one after another, 80 ms away.

**Fix.** Once one donor has left the step, all the others are asked at once.

**Test.** `tests/lab/simulator/test_crowds.py::test_a_far_joiner_that_has_missed_a_step_learns_so_from_all_donors_at_once`
