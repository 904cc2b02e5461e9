# A whole pull that lost the donors' room idled for a step

Subject: Views. Rank 4. Fixed.

## What happened

Two workers pulled a state without parts within a tenth of a second, and chose successive steps. The second took 3.9 s to join, where the first took 2.2. The simulator found it.

## Why

The first had filled the donors' pools, so they refused the second's orders. A pull gives up a step for which there is no room once nothing has come for 0.2 s.
That clock did not run before the first write, so it waited for the step to pass.

## The fix

Until the first write, the clock runs from the choice of the step. The pull then shares the other's copy, or asks for more room.
The test is `tests/lab/simulator/test_past_seeds.py::test_a_join_among_several_is_quick_although_steps_are_slow`.
