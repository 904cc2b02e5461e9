# Who votes

Several ordinary faults stopped a run for good although most of its members lived. Each time the votes
were with workers that could not give them. Three rules now decide who has one.

## The next voters answer first

A record that changes the voters is drafted only when most of the next voters have answered a roll
call that began after the change was asked for. The check is on drafting alone. A record that a voter
has accepted is proposed again unchanged, as Paxos requires.

| option | why it lost |
| --- | --- |
| Avoid the suspects, as before | A death shows only after 0.7 s. |
| Use the echo in ordinary beats | A leave would wait for up to two beats, 0.4 s. A call is answered at once. |
| Wait for every next voter | One with a large update in its queue would hold up each leave. |
| Hold the step until the call has passed | It would cost everybody a round trip. The step goes with the old voters instead. |

The call or its answer may be [queued behind a gradient](bugs/leave-behind-a-slow-gradient-ends-run.md).
Its bytes are [no answer](bugs/leaver-hands-the-vote-to-a-frozen-sender.md), so the old voters wait for one,
unless another candidate can have the seat. [A new connection](bugs/leavers-outstay-their-notice.md) gets one past the queue.

One that is silent is watched, so it is a suspect within 0.7 s and others are chosen. When seats
are given up, most of the next voters are never suspects. If only suspects are left they get the run
without answering, since one may be merely paused and the run would otherwise end.

The first version began a new call whenever the chosen set differed. A draft with a step removes a
leaver and a draft without one does not, so the call began again at every step. Leavers then went
between steps, and their children sent sums over cold links, which `tests/lab/simulator/test_churn.py`
caught. A call now begins again only when another voter goes.

## A voter keeps its incarnation

A voter whose missing records are no longer kept jumps to a peer's latest view, if it still votes in
that. Having decided record i, it has promised only in instance i + 1. As a leader it may also have
offered an admission for i + 2. It takes only a view of its own run whose index is at least i + 2, so
the first instance that it opens is one that it has never touched.

Jumping to the oldest kept view would let it serve more, but with a log of one update that view is
gone before the jump arrives. A member with no vote still starts afresh as a learner, whose pull makes
way for the updates.

## Seats do not wait for a step

The proposer reviews them four times a second while nobody is suspected. A member that was admitted in
the last 4 s may yet prove hidden, so it comes after all older candidates.
