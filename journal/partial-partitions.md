# Failed routes between regions

A route between two regions can fail while both still reach the others. [That stopped all steps](bugs/failed-route-starts-a-duel.md) for as
long as it lasted. The aim is that steps go on while most voters are connected through anybody.

## The cases

| case | what it needs |
| --- | --- |
| Some voters lose the leader, who keeps its majority. | They must not depose it. It should hand over to a voter that reaches everybody. |
| The leader loses its majority, and only a hub still has one. | The hub must be able to win, although it still hears the leader. This worked already, since heartbeats say who has a majority. |
| A ring, in which each region misses another. | The lead must stay somewhere. |
| A chain, or voters that are linked only by a member with no vote. | Nobody has a direct majority, so somebody must pass the vote on. |
| A route that fails one way. | Nothing more. Heartbeats say whom their sender does not hear, so both ends count it as failed. |

## Options

| option | outcome |
| --- | --- |
| A voter whose leader works ignores a higher ballot that is only gossip. | Not built. It ended the duel in one trial, but the cut-off voters have then promised a ballot that the leader never hears of. If it needs their votes later in that instance, nobody has a reason to hold an election. |
| A pre-vote: a voter stands only if a majority says that it would elect somebody. | Chosen. No minority ever promises, so ballots may still spread by gossip, and the rules for promising and accepting are untouched. |
| Relay all messages around any failed link, so that the group sees no cut. | Not built. Stripes and pulls have their own connections, so the leader would plan sums over routes that it believes to work. Every death would also start a search for relays. |
| Relay only the vote, and only between voters that have no direct majority. | Chosen, as `group/paxos/bridges.py`. The run is stopped whenever nobody has a direct majority, so a wrong guess costs nothing. |

The pre-vote is a flag in the heartbeat. A first version raised it once the leader counted as silent. That made each failover a round trip longer, 1.17
to 1.23 s in a test that allows 1.15. It is now raised one heartbeat earlier. A promise still waits for the whole silence.

A bridge has no timer. Each voter names those that it seeks, and a neighbor says which of them it reaches and is asked for in return. One
hop is enough among voters: five that are connected always include one within two links of the other four. Members with no vote can
serve as that hop, but a path that needs two of them in a row is not found.

Three more changes came from what the simulator showed once the duel was gone.

- **Witnesses in every region.** The leader asked the first two voters whether they reached a silent member. If both shared its region, a whole sound region was evicted, and readmitted through a third.
- **The lead goes only to a voter that loses fewer trainers.** It used to go to any that reached the leader's missing members. In a ring that never ends.
- **Parted regions own no stripes, and get no new seats.** The leader knows from heartbeats which regions miss each other. Without the first, the new leader's sums stood still for 6 s at every step,
  which was worse than leaving a region out. Without the second, a bridge that had taken the lead gave the votes back to three stable members with no link, every 3 s.

## What each change gains

Simulated, with steps of 0.4 s and regions 80 ms apart. Each cell has the steps and the used gradients in the 20 s after the cut. The last five rows each lack one change.

| | one route, 7 workers | the same, the first 3 voters in one region | ring, 9 workers | chain of 7 regions | one route, stripes, 9 workers |
| --- | --- | --- | --- | --- | --- |
| before | 1, 7 | 36, 184 | 38, 234 | 1, 7 | 0, 0 |
| now | 47, 317 | 47, 317 | 47, 368 | 46, 145 | 42, 363 |
| no pre-vote | 1, 7 | 36, 184 | 38, 234 | 23, 77 | 0, 0 |
| no bridges | 47, 317 | 47, 317 | 47, 368 | 1, 7 | 42, 363 |
| two witnesses | 47, 317 | 48, 244 | 47, 368 | 46, 145 | 32, 243 |
| the old choice of a leader | 47, 317 | 47, 317 | 44, 308 | 45, 142 | 42, 363 |
| parted regions own stripes | 47, 317 | 47, 317 | 47, 368 | 46, 145 | 11, 84 |

The longest gap is now 1.3 to 1.6 s in all five.

## What remains

Gradients cross no bridge. If no voter reaches everybody, as in a ring, the members that the leader misses follow the run, and their gradients are
not used until the route is back. Those that none of its witnesses reaches either are evicted, as if they were cut off.

The simulator's story is `lab/simulator/routes.py`. It draws three to six regions, cuts routes both ways or one way, steadily or flapping, and bounds the gaps
during the cut. After a steady cut it also requires half of the usual pace, and every gradient if some voter reaches everybody.
