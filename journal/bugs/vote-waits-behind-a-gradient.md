# Dead voters are not replaced while the other voters' uplinks are full

Subject: Group. Rank 1. Open.

**Found by** an independent test of the fixes to the group, by a model. Of five voters, two had gradients of 4 MB on uplinks of
2 Mbit/s. Two others died, and the fifth 6 s later. The run needed `recover`, and no step was lost. bd4d5ae does the same.

**Cause.** The next record needs the votes of the slow two, which share a connection with their gradients. In the simulator the dead
still had their seats after 12 s.

**Tried.** [A knock](leavers-outstay-their-notice.md) gets the roll call past the queue, but carries no vote, so the case still fails.
Not tried: a connection of their own for votes, or streams for payloads under 5 MB too.

**Test.** `tests/known/test_group.py::test_dead_voters_are_replaced_although_the_other_voters_uplinks_are_full`
