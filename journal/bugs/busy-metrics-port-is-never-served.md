# A metrics port that was busy at the start was never served

Subject: Operators. Rank 4. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** `/ready` never answered.

**Cause.** The port was tried once.

**Fix.** It is tried every second.

**Cost.** None.

**Test.** `tests/ops/test_metrics.py::test_a_port_that_is_busy_at_the_start_is_served_once_it_is_free`
