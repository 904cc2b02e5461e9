# Seeing the run

## The problem

`status` showed that steps were decided, but not whether the model learned, which lab did the work, or why a worker had gone.

## Where each worker's figures travel

| option | cost |
| --- | --- |
| In each step's record | About 100 bytes for each worker would go to every worker, through the vote, whether anybody watches or not. Totals would outlast restarts. It was not built. |
| Up the tree, in heartbeats | The leader would take in every report all the time, and it is the busiest member. It was not built. |
| **The operator asks each worker** | Nothing until somebody asks, and then one handshake for each worker. A member that cannot be dialled leaves its report with the proposer. |

A worker's full status names every member, so asking all for that would grow with the square of the group. The report is a separate message whose size does not.
The trainer sends no new message either. It updates a tuple at each commit, and the thread that takes the group's steps passes that on with the figures that it already sent.

These were measured on a few cores of a busy machine, so they are rough.

| what | three runs |
| --- | --- |
| The meter, for one commit | 1.9 µs (two runs) |
| A step of `deploy/train.py` on two workers, with no watch and with one, alternately | 103, 118 and 108 ms against 109, 118 and 109 ms |
| Asking 160 listeners on loopback, in CPU time of both ends | 0.93 to 0.97 s, and 0.1 s to lay out |
| The same for 1,000 | 6.1 to 6.2 s, and up to 0.9 s to lay out |

## A crash and a leave

We expected the farewell to tell them apart. But a farewell vouches that no batch is to blame, so an orderly `close` in the middle of a batch must not give one, and it then looked like a kill.
There are now two more values, which only say that the program ended well or badly. The sampler never sees them.

## What is not known

The record does not say whether an evicted worker died, was cut off or hung. A link's rate is that of the sums, so it is a lower bound, and is unknown for sums under 512 KiB.
