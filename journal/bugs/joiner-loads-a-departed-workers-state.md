# A joiner can load the callbacks' state of a worker that has left

Subject: Connectors. Rank 2. Open.

**Found by** an independent test of the fixes to the connectors, by a model. 028297a shares no such state at all.

**How it shows.** One of two workers sat 100 steps out, and the other was then preempted. A joiner got the departed worker's best metric, though the survivor had found a better one.

**Cause.** A telling is ranked by its worker's own commits, and [a running worker no longer catches up](callbacks-miss-steps-sat-out.md). So the survivor says nothing until it has made up the steps that it missed.

**Not tried.** Stamp a telling with the group's step, and let any worker replace an old one.

**Test.** `tests/torch/test_integrations_hooked.py::test_a_survivor_that_has_sat_steps_out_tells_its_state_to_joiners`, which is expected to fail.
