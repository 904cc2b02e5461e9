# Step traffic on real links

Unless it says otherwise, each figure is one lab run of `benchmarks/group/fleet.py` or its forerunner: four
regions, 5 Gbit/s and 40 to 80 ms between them, a 400 ms cadence with 200 ms of compute. The machine was
shared, so trust the ratios.

## Large updates

The first version sent each update as one frame on one connection. With 8 workers:

| update | one stream | up to 16 streams, sums in place |
| --- | --- | --- |
| 8 MB | 755 ms | 454 ms |
| 100 MB | 8,215 ms | 3,780 ms |

One stream moves about 3 MB in a round trip with stock buffers, whatever the link. Larger buffers need
privileges, so large payloads are cut into pieces over extra connections. The message keeps its place on
the main one, because the repair of losses depends on order.

With 4 workers 2 ms apart, 100 MB still took 2.0 s. I expected the cipher, but TLS costs about 0.1 s for
100 MB at each end. Fresh memory cost more:

| filling 100 MB | CPU |
| --- | --- |
| `bytearray` | 355 ms |
| anonymous `mmap` | 88 ms |
| numpy, which asks for huge pages | 42 ms |
| memory that was used before | 21 ms |

With huge pages for every allocation the step fell to 1.37 s. Large payloads now land in such a buffer, on
the links and on the pipe to the trainer, and are summed where they land. Trees also narrow to a fan-out
of 3, since a parent holds and encrypts a copy for each child. I did not measure that change by itself.

Not built: passing pieces on before the whole has arrived, and a reduce-scatter. Either would cut the 100 MB
step further. But a sum that takes in pieces is spoiled by a child that dies half way, and a voter must
hold the whole update anyway. The cost of leaving them out is memory too: a proposer holds a copy for each
child and head, so 100 MB updates break the bound of 3 x state + 300 MB for states under about 1 GB.

Median steps with the final code, one run each, with other work on the machine:

| workers | reduction | contribution | step | most memory of a worker |
| --- | --- | --- | --- | --- |
| 8 | mean | 16 KB | 400 ms | 82 MB |
| 8 | mean | 256 KB | 400 ms | 95 MB |
| 8 | mean | 8 MB | 495 ms | 269 MB |
| 8 | mean | 100 MB | 2,596 and 3,677 ms (two steps) | 1,217 MB |
| 4, in one region | mean | 100 MB | 1,652 ms | 863 MB |
| 160 | mean | 256 KB | 417 ms | 149 MB |
| 8 | gather | 256 KB | 411 ms | 117 MB |
| 8 | gather | 12.5 MB | 1,482 ms | 603 MB |
| 40 | gather | 256 KB | 615 ms | 245 MB |
| 160 | gather | 16 KB | 610 ms | 157 MB |

## Cold edges

In a generated scenario with 12 members, 8 joins and 7 leaves, the longest step was 793 ms, and five steps
were over 500 ms. They followed leaves: the new head's link to the proposer was open but had carried only
beats. Voters now send an update's worth, twice, to the proposer and its successor, and a new member does so
to its future parent. Two runs of the same scenario then had longest steps of 482 and 513 ms. The machine
was also less loaded in those.

This does not help when all 20 founders leave in one instant, since none of the next voters was a voter.
That step takes 1.5 to 1.6 s. Keeping the leavers as relays for two more steps would hide it, but their
ranks would go without gradients for as long, so I left it.

## A slow proposer

Step traffic cannot show that the proposer's link is the slow one, because all of it crosses that link.

| option | against it |
| --- | --- |
| Use the round trips of beats | They say nothing of rate. |
| Probe all the time | It takes from the slowest links, which have the least to give. |
| **A survey when there is cause** | It takes a few steps to act. |

With the founder behind 12 Mbit/s, steps went from 1.6 to 2.0 s down to 1.0 s once it had handed over. Its
own gradient still has to cross that link both ways. The simulator, which has no TCP, gives 1.3 and 0.64 s.

Wrong guess: time each peer separately and keep the best of three. The probes drifted apart, each had the
slow link to itself once, and the slow member lost its mark in the next survey. They now go in rounds.

## A learner that cannot keep up

During a pull the updates share their link with the state, so falling behind proves nothing. The trainer
therefore reports the bytes from each donor, and the joiner is refused early only if all links together
are too slow. If the lag nears the sources' cap, the pull waits and the links are tried alone. With 80
Mbit/s of updates on links of 50 in all, there had been no refusal in 29 s. Now it comes 11 steps behind.

Still bad: at 0.8 Mbit/s the pull fills the link's queue so that no new connection completes, and the joiner
reports that no member answers instead of giving the rates.
