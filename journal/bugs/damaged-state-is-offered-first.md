# `recover` offered a state that may be damaged before a sound one

Subject: States. Rank 4. Fixed.

**Found by** a fresh seed of the simulator.

The only proven member had a flipped bit after its step had been sealed, and four joiners copied it. Four earlier joiners held the sealed state.
`recover` rightly changed nothing, and marked the five as "may be damaged". But it listed them first, since the order went by seniority alone, and its message said that the first is to be preferred.

**The fix** lists a suspected state after the others of its step. The simulated operator, who took the state that most workers held, now heeds the mark too.

**The test** is `test_a_state_that_may_be_damaged_is_not_offered_first`, in `tests/lab/simulator/test_contradicted_copies.py`.
