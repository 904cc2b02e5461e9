# The next step's sum starts while the present one is decided

**Problem.** At 7B a sync of 35.8 MB is due every 0.4 s. A link of 1 Gbps carries 119.5 MB/s of payload, so it needs 0.30 s for each, in both directions at once.
It may idle for a quarter of the time. With [several parts in a step](several-parts-in-a-step.md) it still idled while the step was decided and applied, and while the next offers were made.
On 16 cores a sum of four parts took 1.5 to 2.6 s where the link needs 1.2, and the next began 0.35 s later. So the syncs fell behind, and 29% of training was lost.

| option | result |
| --- | --- |
| Tune the streams: CUBIC or Reno on near paths, stripes of 512 KiB, more or fewer streams | Ten variants took 1.9 to 2.6 s for a step that has 1.6 s. The gap between sums stayed. |
| Longer steps | Eleven parts only just fit on paper, and a fault repeats 3.3 s of traffic. |
| Two open steps in the log | Not built. Audits, rulings and Paxos all go by one open step. |
| **Only the values run a step ahead** | Chosen. No record changed. |

## How it works

A thread quantizes each part as soon as it is staged. When all syncs of the next step are due, it hands their offers to the sidecar. The sidecar starts that sum on the routes of the present plan.
The leader's next plan says that it continues the last one, and the sum goes on under it. A member that gave nothing early joins in then.

An early gradient is a guess, since the present step's verdict can still clip or withhold an offer. The member's commit says whether it differs, and the leader then plans the sum anew.
A change of members, shares or length does the same. So a wrong guess costs one sum's time.

Every worker must know a step's length before the step ahead of it is decided. The wishes therefore travel in the headers, and their median holds two steps later.
