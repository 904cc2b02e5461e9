# An overdue step was blamed on the gradients of nobody

Subject: Group. Rank 4. Fixed.

**Found by** a model, in the trace of seed 880002531: "step 21 is overdue: the gradients of  have not all arrived".

**Cause.** Every trainer had given its gradient, and the sum in stripes was held up by blocked streams. The message had no words for that. It now has.

**Test.** `tests/lab/simulator/test_stalls.py::test_a_step_that_waits_for_its_sum_blames_no_trainer`
