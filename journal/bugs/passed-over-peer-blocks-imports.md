# A joiner could ask neither a slow peer nor the members

Subject: Views. Rank 4. Fixed.

**Found by** a model, by planting a wrong rate in the simulator. It was never seen in a run without that.

**Cause.** A peer is passed over by its present rate, but the joiner chose whether to import by the rate that might be hoped of it. An idle peer is not measured, so if the two disagreed they did so for good, and the join did not finish.

**Fix.** A peer that holds what is wanted and has been given no order counts for nothing in that choice.

**Test.** `tests/lab/simulator/test_swarm.py::test_what_only_a_peer_that_is_passed_over_holds_is_imported`
