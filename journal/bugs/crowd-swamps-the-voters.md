# A crowd that came during a large step stopped the run for good

Subject: Group. Rank 3. Fixed.

**Found by** a run on 134 machines, in which 122 workers started at once beside 12 members. Step 882 was still undecided after four minutes,
when all pulls had ended and the links were idle. The voters' sidecars each used a whole core, and the lead changed every five seconds.

**Cause.** Three loops fed each other.

- Once a step had brought 64 MB, every message went to the node's thread, after a description of the whole group. That included each heartbeat, of which a voter
  got 600 a second. A stalled step never ends, so this never did.
- A voter that was behind with its echoes seemed to be held up by a payload. So members sent it asides, each on a new connection, without waiting for the last.
- Its queue of 4,096 connections filled with those whose diallers had given up, and it shook hands with each. Live ones never got through, so sound voters were called undialable.

**Fix.** Heartbeats and requests are handled on the loop, and the description is renewed once in a tick. One errand to a peer is under way at a time.
A connection that has already been closed gets no handshake. A crowd's knocks at a voter are spread out, and so are those after a knock that was not answered in time.

**Check.** 130 light workers started on three cores with clocks slowed by half, with every step counted as large. Before, the group stalled in the same way, and under half
had joined after 36 s. With the changes to the group alone, all were in after 27 s and no step stalled. The changes were tried only together.

**Tests.** `tests/group/test_large_updates.py::test_heartbeats_cost_no_more_in_a_large_step_than_in_a_small_one`,
`tests/group/test_links.py::test_asides_for_a_peer_that_is_slow_to_shake_hands_share_one_connection` and `tests/lab/simulator/test_crowded_leader.py`.
