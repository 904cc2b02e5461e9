# A joiner left a healthy standby idle while slow members sent the rest

Subject: Views. Rank 4. Fixed.

**Found by** a model, in the simulator, while looking for [another fault](misread-peer-is-not-used-again.md).

**Cause.** What a joiner had ordered of the members stayed with them, however slow their link turned out to be. The first orders go out before any rate is known, and can be much of a small state.

**Fix.** A near peer that has nothing else to give takes over an import that has not begun, if it would be over four times as quick. [The gain](../crowd-costs.md#an-idle-peer) is large only behind a very narrow link.

**Test.** `tests/lab/simulator/test_swarm.py::test_an_idle_standby_takes_over_what_a_narrow_link_would_bring_late`
