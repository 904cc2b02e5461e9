# The next step's sum starts while the present one is decided

**This design has been replaced** by [deposits](offers-travel-once.md). 87b1b0e9 has it.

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

## What each change gave

The last figures are [below](#the-result). These are single runs. The lag is in inner steps, and training is lost once it passes 33.

| finding | change | before | after |
| --- | --- | --- | --- |
| The 1 Gbps link idled between sums | Two sums in flight, at most five parts each | 29% lost | 1.0%, with a lag of 4 to 9 |
| BBR starved a stream of the present sum, so the early one ended first | A member sends at most 0.6 s ahead of the totals that it has. A link is timed only while most of its streams wait. | lag 33 at 15% of the size | 15 |
| On eight machines, far streams never left BBR's startup | No restart for each sum, and streams sized by the needed rate | lag 5 to 16; 3 to 7% resent | 2 to 5; 0 to 2% |
| On 36 machines, links with little room resent as much as they delivered | Every stream paced at 1.7 times its needed rate while sums overlap. Commit 49d96c2c has that design, which was [taken out again](bugs/unequal-links-collapse-at-scale.md). | 10 to 53% training | 98% in a trial of that rule. 1.3 gave 66 to 85% in its first minute, and 2.5 gave 20 to 38%. |
| The survey's probes timed the queues, and moved the lead twice in 20 s. A new leader knew no rates, and gave the slowest link a full share. | No survey in stripes. Plans carry the rates. A stuck link is avoided at once. | 9 s lost to three faults | none, and 1 s in a run with that pacing |
| A member that had missed a sum asked the nearest peer for 170 MB, and that peer was then named as slow | It asks one whose link has room | two members rested | one |

## What the lag costs in loss

`benchmarks/adapter/torch_lag.py` was run as for [several parts in a step](several-parts-in-a-step.md), with `early.LEAST_BYTES` set to 0, since its model is small.
The group took 79 to 85 s on busy cores for 60 s of padded steps. So the lone worker was given 2,100 steps, which is 84 s.

| held-out loss | seed 0 | 1 | 2 | mean |
| --- | --- | --- | --- | --- |
| 3bb0b7c, from that entry | 1.464 | 1.445 | 1.456 | 1.455 |
| no delay | 1.440 | 1.445 | 1.446 | 1.444 |
| each step of the group delayed by four inner steps | 1.466 | 1.459 | 1.476 | 1.467 |
| one worker at equal time, in any order of seeds | 1.455 | 1.454 | 1.443 | 1.451 |

Both are within 1% of 3bb0b7c. At equal time the group is only level with one worker, and behind it with the delay. At equal steps one worker gets 1.532.

## The result

The syncs had 36 MB, as at 7B. Eight workers in two regions 80 ms apart were timed with syncs of that size and a tiny model, on links of 1 to 25 Gbit/s and one machine of 32 AMD EPYC cores
(`python benchmarks/adapter/torch_links.py --gbps 25 16 10 6.3 4 2.5 1.6 1`, with `--faults`). Making and applying an offer were sleeps of 18 and 40 ms. Each row is one run.
Time lost is all the time in `commit`, of which about 1% is its own work. The lag is how many steps a trainer has gone past a sync, and it waits only beyond 33.

| | commit | time lost | lag: highest, and at the end |
| --- | --- | --- | --- |
| Steady, for 60 s | just before 449f461f | 1.0% | 18; 5 |
| One member falls to 0.5 Gbit/s, for 60 s † | 626a795d | 1.8% | 25; 4 |
| One member falls to 20 Mbit/s, for 60 s | 626a795d | 1.0% | 26; 4 |
| A cut link, the proposer's death and the slowest member's, 7 s apart † | 626a795d | 0.13, 0.14 and 0.12 s | 32; 7 |

† The machine's host was busy. Three faults in a row nearly use up `overlap` on these links, so a fourth would cost seconds.

## Wrong guesses

- A new deal voids an early sum, so it was made only if the busiest owner would gain a fifth. That ignored regions with no owner. Twelve newcomers then sent their whole offers between regions for good. Each region is now judged by itself.
- A trainer was taken to trail the others whenever the clock said so. With very short steps, all then made their copies too early. It now has to trail in the headers.
- A link that keeps up with the pacing shows no rate. Letting it claim a high one gave slow links their shares back.
- Paced streams always have something waiting, so at 49d96c2c healthy owners looked full. That probably excused a member at 0.5 Gbps, which was not named, and 48% of training was lost. Owners now excuse a member only if they slow its fellows too.

## Not done

- A fault still repeats both sums. A dead member's values must leave every stripe, so the slowest link has to receive new totals anyway.
- A 1 Gbps member regains at most a quarter of the time, so faults that keep coming do use up the overlap.
