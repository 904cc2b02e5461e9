# A joiner can load the callbacks' state of a worker that has left

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test of the fixes to the connectors, by a model. 028297a shares no such state at all.

**How it shows.** One of two workers sat 100 steps out, and the other was then preempted. A joiner got the departed worker's best metric, though the survivor had found a better one.

**Cause.** A telling is ranked by its worker's own commits, and [a running worker no longer catches up](callbacks-miss-steps-sat-out.md). So the survivor says nothing until it has made up the steps that it missed.

**Fix.** The group notes whose telling it keeps. Once that worker has gone, the telling counts as one step, so any member's replaces it. It
stays until then, for a joiner that is the only one left. A joiner loads any telling that differs from the one it has loaded, whatever its rank.

**Options that lost.** To let a telling age by the group's steps leaves some steps in which a joiner takes the departed worker's state, and
its rank with it. Where steps are long, that is when a replacement comes.

**Cost.** After a teller has gone without a successor, every worker tells once.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_survivor_that_has_sat_steps_out_tells_its_state_to_joiners`, with two processes,
and the two tests after it.
