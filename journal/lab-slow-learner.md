# A learner whose news is queued behind its updates

On a busy machine, a joiner on links too slow for the updates was once never refused. Ten copies of that
scenario on two cores brought it back: two were not refused in 90 s, and at least four gave up a pull with
"no member of the run answers" while updates were arriving.

## The cause

A learner knows the group's step only from beats, and they share one ordered connection with the records
that it is fed. The feed held back once its oldest unacknowledged record was half a second old. But a
backlog has no age when it is first sent, so the whole window of 4 MB went out at once. A busy machine
starts the sidecar late, which makes a backlog; so does every change of source. On 0.8 Mbit/s that is 40 s
of queue. The learner saw the group stand still at step 29 for 55 s, so its trial never saw the five steps
that end one. With no beat at all it called the members silent, and started again.

## Options

| option | verdict |
| --- | --- |
| End a trial by time alone | It has no figure for the group's pace, and would refuse during a true stall. |
| Put the source's step in each record | It is as stale as the queue that it travels in. |
| A second connection for beats | Right in principle, but a handshake more for every learner, and the queue remains. |
| A smaller window | Any fixed size is too large for one link and too small for another. |
| **Slow start for a backlog** | Chosen. Two records or 64 KB at first, and two more for each one acknowledged. |

The newest record is exempt, since the group itself paces those. The cost is one round trip for each doubling
of a backlog, which TCP charges a new connection anyway.

Three smaller holes had the same root. A trial was tied to the beats of one member, and now any member's can
end it. A source whose first beat is behind its first update counts as answering. And a pull is held when a
learner that is known to be behind has had no new beat for 3 s: one pull had starved a single update for 20 s.

With slow start the same ten copies were all refused with their rates, in 46 to 59 s with start-up, against
66 to 117 s. (In three of them the starved machine also got a member dropped for a moment.)
`tests/group/test_slow_learner.py` has the case without sockets or clocks.
