# A group in which no member held the state showed no stall for five of its steps

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: 1300015094 at 138cb57.

**How it showed.** A tie stopped everybody but a member that was in mid-repair. Its few steps had been slow, so for over 20 s it took the silence for a step.

**Fix.** The log records that no member holds the state. Such a group now reports a stall after 10 s, and gives that reason.

**Test.** `tests/lab/simulator/test_left_behind.py::test_a_group_with_no_state_says_so_however_long_its_steps_took`
