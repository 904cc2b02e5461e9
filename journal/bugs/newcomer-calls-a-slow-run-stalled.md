# A newcomer reported a stall when steps took 30 s

Subject: Group. Rank 4. Fixed.

**Found by** an independent test, by a model. It had joined in the last fifth of a step.

**Cause.** It took the time from its arrival to the next step for a usual step.

**Fix.** A step is timed only if the worker saw it begin, which excludes those that it replays.

**Test.** `tests/lab/simulator/test_stalls.py::test_a_newcomer_does_not_take_the_end_of_a_step_for_a_whole_one`
