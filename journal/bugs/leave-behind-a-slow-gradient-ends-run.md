# An orderly leave stopped the run while the heir was sending a gradient

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. The gradient took over 5 s
to cross. The only voter got SIGTERM, and its sidecar exited with the vote.

**Cause.** [The roll call](../who-votes.md) brought it in. The heir's answer was queued behind its
gradient, and its bytes kept it from being a suspect. A leaver's own petition or vote could be
queued in the same way.

**Fix.** A leaver that still has a vote stays while any payload moves between it and a member, until a
second step has passed, and while the proposer waits for an answer. Counting a member's bytes as its
answer [was wrong](leaver-hands-the-vote-to-a-frozen-sender.md).

**Cost.** On such a link a voter's leave takes as long as the gradients in its way.

**Test.**
`tests/lab/simulator/test_last_step.py::test_voters_may_leave_while_gradients_take_long_to_cross`
