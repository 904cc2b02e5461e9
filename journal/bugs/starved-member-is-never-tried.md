# A machine that never ceased to stop never counted again

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes, in code that was never released.

**How it showed.** A worker that was stopped for most of every second called itself starved, and was not tried again for as long as that lasted. Data that only it could read would never have been used.

**Cause.** [The rule](../waiting-out-stops.md) ended a starved member's rest only with its stops.

**Fix.** After 45 s it starts afresh, and counts until its stops add up again.

**Cost.** Such a machine holds the sums up for some seconds in each minute.

**Tests.** `tests/group/test_stops.py::test_a_machine_that_never_ceases_to_stop_has_a_turn_in_every_minute`, and `tests/lab/simulator/test_short_stops.py::test_a_machine_that_never_ceases_to_stop_counts_now_and_then`.
