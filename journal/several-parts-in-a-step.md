# One step of the group carries every part that is due

At 7B a sync of 36 MB is due every 0.4 s. Each sync was a step of the group, and a step takes five crossings between regions besides its bytes.
Among eight workers on links of 1 to 25 Gbps, 80 ms apart, that came to 0.57 s, and 3bb0b7c lost 31% of its training. Yet the slowest link needs only 0.29 s for the bytes.

| option | result |
| --- | --- |
| The user takes fewer parts | What the manual said. With 25 parts 10 to 14% was still lost, and `parts` cannot change during a run, as its links can. |
| Two or three sums in flight | Not built. The log, the audits and the stripes' plans all go by one open step, and a failed sum would void those behind it. |
| Each worker sends what is due when it sends | Not built. Workers would differ by a part, and the stripes are planned for one length before anybody has sent. |
| Each step fixes how many syncs the next one has room for | Chosen. |

## The rule

With each contribution a worker says how many further syncs it expects to be due when that step ends, and the record holds the median.
A step applies as many as some trainer has reached, so workers that stop in the middle of a step still agree. The count is in no replicated state, so
stored states are unchanged. A wrong count costs only time.

With `k` syncs in a step, crossings of `L`, a period of `p` and `b` for one sync's bytes, a run keeps pace if `L + k b <= k p`. For the links above
that is three syncs at the full rate. The 1 Gbps link was about 88% busy during a sum, which makes it four to six.

| choice | why |
| --- | --- |
| The expected number is rounded down | At first it was rounded up. A step then waits for its last sync, so every length up to the limit sustains itself: after one stall a simulated run stayed at 5 where 3 would do, and a real one at 6 to 8. |
| It goes by the quickest of the last three steps | A fault's delay does not recur. The backlog that it leaves is counted apart. |
| A step has at least three quarters of the last one's syncs, rounded down | A wish acts one step late, so lengths alternated: 8, 2, 8, 4, 8, 5. Shared memory is used again only within a factor of two. Its gain in time was not measured by itself. |
| At most a third of the overlap, 14 syncs and 512 MB | The first sync of a step waits for the last and then for the sum, which is twice the step's length. Fourteen entries fit a note. |
| The default overlap is a third of a round, and was a tenth | The lag is 10 to 25 steps on those links. A quarter allowed eight syncs in a step, which was barely enough: see below. Overlap is only a limit, so fast links keep their lag of one or two. A stalled worker holds a third of the model in float32. |
| Each offer's weight is folded into its scales | The sum takes one weight from a worker, but a joiner's parts hold different numbers of steps. That rounds a scale by 0.4% at most, and not at all in a step of one sync. Weights for ranges would have changed the tree, the stripes and the native sum. |
| A step stops at a sync that is put off | The verdict on sizes stays a function of one part, and syncs stay in order. |

Without a sampler, an offer that missed its sum used to be dropped. A member on a slow link now misses many, so its work goes out with the part's next sync. Its weight
is at most a round's, since the work is also older. A trainer that has not reached the sync still takes the group's weights: keeping its work would cost a hung one a copy of the whole model.

## What was measured

Later figures are in [the next entry](two-sums-in-flight.md#the-result). With slowed clocks the loss fell from 31% to under 1%. At real speed only one of three runs met the aim of 3%.
There a step of eight syncs took 3.3 to 3.6 s for its 3.2, and 8 s in the first run on a fresh machine, which was not traced. The guess of 0.26 s for `L` was wrong: in a trace
the slow link ran far below its rate for the first half second of a sum. So the limit became 11 syncs, whose gain at real speed has not been measured.

In a further run with slowed clocks, a sum was begun again with no fault and a sound owner lost its stripes, which cost 1 s of training. The leader compared a sum's time with the last one's, whatever their lengths.

With each sample moving one weight of a shared block, a pause of one worker left some weights at 0.10 to 0.15 in place of a third, which looked like lost samples. A ledger of the offers showed each sent
exactly once. A zero is always rounded to the level above it, so those errors add up with the syncs that the pause covers. Steps of one sync and a longer pause gave the same.

## What the lag costs in loss

`benchmarks/adapter/torch_lag.py` trains a transformer of 83,000 parameters on four processes for 1,500 steps, on the default settings with a sampler.
The rate of 0.01 was the best of 0.003, 0.01 and 0.02 for one worker. The runs shared three busy cores.

| held-out loss | seed 0 | 1 | 2 | mean |
| --- | --- | --- | --- | --- |
| 3bb0b7c, with no delay | 1.464 | 1.445 | 1.456 | 1.455 |
| each step of the group delayed by six inner steps, so 6.3 syncs in each | 1.455 | 1.460 | 1.455 | 1.457 |
| the same by ten, with the lag at its limit and the cores overloaded | 1.477 | | | |
| one worker with plain AdamW, for as many steps | 1.532 | 1.528 | 1.537 | 1.532 |

The last two of the lone worker's runs were printed in the order in which they ended, so their seeds may be swapped.

## Not done

A worker made its offers, waited for the sum and applied it in turn, which left a 1 Gbps link no room.
[Two sums in flight](two-sums-in-flight.md) later mended that, and the figures below.

## Longer spells at real speed

A spell of 16 s is about as long as the overlap, so it hides a group that is falling behind. At f325751 two runs on idle cores lost under 1% in such a spell, though they
applied only 27 and 37 of 40 syncs. Count the syncs too.

These are single runs with spells of 25 s, on links of 1 to 25 Gbit/s. The two commits ran at the same time, on 16 cores each of a shared machine.
3bb0b7c used up to 87% of its cores, so the machine limits these figures as well as the links.

| share of training lost | 3bb0b7c | f325751 |
| --- | --- | --- |
| steady | 59% | 29% |
| after a cut link | 71% | 29% |
| after the death of the member at 1 Gbit/s | 43% | 1% |
| after the leader's death | 80% | 17% |

A step of eleven parts took about 6 s, where 4.4 s were due. Once the slowest member was gone, the group caught up within the spell.
