# On too few cores, no sum in stripes ever ended

Subject: Group. Rank 3. Fixed.

Found by a review of the project's own record, by a model. 72 members on 8 cores took no step in 20 s. Each
member that fell silent had the plan replaced, and was put back into the next one when it was heard again.

Once two that fell silent in a round have come back, the silent are waited for, and only an eviction replaces
the plan. Leaving them out for the rest of the round would also end the sum, but with ever fewer gradients. A
real death in such a round now costs the time to evict, and not that to skip.

It was shown in the simulator, with members that pause in turn. At the same ratio, 36 real members on 4 cores
with updates of 6 MB took 17 steps in 20 s, each with every gradient. One that starves for seconds counts as paused.

Test: `tests/lab/simulator/test_striped_sums.py::test_a_sum_ends_among_members_that_take_turns_to_starve`.
