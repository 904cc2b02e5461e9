# Dead voters were not replaced while the other voters' uplinks were full

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of the fixes to the group, by a model. Of five voters, two had gradients of 4 MB on uplinks of
2 Mbit/s. Two others died, and the fifth 6 s later. The run needed `recover`, and no step was lost. bd4d5ae does the same.

**Cause.** The eviction needs two things from the slow voters: their word as witnesses, and their votes. Both shared a connection with
their gradients. A witness whose complaint was queued also passed for one that reaches the dead, and was made the proposer.

**Fix.** A member sends a copy of both, an `Aside`, on a new connection. It does so only while the receiver says that it is taking a
payload from it, and has echoed none of its beats for 0.7 s and two round trips. Prepares and promises go the same way. Votes on steps
do not, so slow links alone cost no connection. Paxos already allows for messages that are late or repeated.

In the simulator, 40 cases varied the regions, who is slow, who dies and how. The dead kept their seats for 30 s or more in 32 of them,
and now for at most 3.9 s in any. On five real hosts in namespaces, with gradients of 3 MB and `tbf` at 2 Mbit/s, af5287e stopped and
this goes on, whether or not the proposer is among the first two.

**What failed.** [A knock](leavers-outstay-their-notice.md) carries no vote. The first version dropped a vote once its sender knew the
outcome. But a slow voter learns that from the others' votes before the proposer does, so every case with a dead proposer but those in
two regions still took 16 s or more. Sending whole beats ahead was not built: their echo would say that the gradient was lost.

**Cost.** A handshake every 1.5 s for each such voter, while there is something to tell. A receiver that cannot be dialled gets none. A
voter whose downlink is full still votes only once it holds [the update before](leavers-killed-before-slow-heirs-hear.md).

**Tests.** `tests/lab/simulator/test_asides.py`, and `tests/group/test_links.py::test_an_aside_overtakes_a_payload_and_leaves_the_link_alone`.
