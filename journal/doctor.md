# Doctor: measuring without disturbing

| option | verdict |
| --- | --- |
| A probe of its own, like iperf | A second bulk path would need the donors' pacing and stream limits all over again, and would predict itself, not a join. Unpaced bulk streams had delayed a 256 KB message by 907 ms. |
| Kernel counters of idle links | They give the round trip and nothing about rate. |
| The first seconds of a real pull, into memory that is thrown away | Chosen. It is a join as far as the donors can tell, so the promises cover it. |

Each neighbor is sampled alone, then all together. The gap between the sum and the whole shows a
shared link. The cost is two joins' work for each neighbor, and that a group with a small state
cannot fill a long link, which the output marks.

`python benchmarks/join/doctor.py` compares it with a real join from three members. Two runs, the second
on a machine at a load of 35 to 50 on 32 cores. Steps take 400 ms.

| case | limit named | predicted, s | joined, s | longest step meanwhile, ms |
| --- | --- | --- | --- | --- |
| 300 MB over 0.3, 0.15 and 0.1 Gbps | links | 4.39, 4.78 | 4.27, 4.38 | 416, 447 |
| 300 MB into a 0.5 Gbps NIC | shared link | 4.36, 4.58 | 4.42, 4.56 | 418, 416 |
| 10 MB at 20 to 80 ms | round trips | 0.55, 0.50 | 0.45, 0.32 | 445, 416 |
| 300 MB at 80 ms, 32 KB send buffers (second run only) | kernel buffers | 7.78 | **41.34** | 504 |

What we got wrong:

- We assumed that a stream moves half its buffer in a round trip. With 32 KB it moved a quarter or
  less, and the first version blamed the links. Small buffers now have a lower threshold. It rests
  on that one size and on the stock 4 MB.
- The last row is a miss by five times. The state has 64 streams from each donor, but the updates
  have one, which such a buffer holds to less than they need; we take that for the cause. Doctor
  does not measure catching up, and says so when it names the buffers.
- A 0.3 Gbps link read 0.35. The rates are of verified state, and the transfer compresses.
- The 0.1 Gbps link at 80 ms read 0.05 and 0.07. Blocks count only when whole, and two seconds of
  many slow streams leave many unfinished. The prediction uses the joint sample.

## Counting updates

It forecast 8 s for a join of 19 to 24 s, since dense updates took most of the links. A trainer now reports its updates' size, period,
wait and `apply` time. The state gets the share of the links that updates leave, and a step grows by what this machine's sync would
add to the present wait. The first model of a sync, one update and two trips to the farthest neighbor, gave steps of 0.71 s for 1.11 and
0.58 for 0.43. Two updates and three trips to the nearest did better. One run each, with all four workers on two cores:

| 300 MB, steps of 0.4 s | join: predicted, s | measured | step: predicted, s | measured |
| --- | --- | --- | --- | --- |
| updates of 16 MB into a 0.5 Gbps NIC | **12.08** | 7.97 | 1.08 | 0.97 |
| of 6 MB | 6.56 | 6.36 | 0.63 | 0.66 |
| of 256 KB, over 0.3, 0.15 and 0.1 Gbps | 4.94 | 5.17 | 0.43 | 0.44 |
| the same, with 10 MB at 20 to 80 ms | 0.71 | 0.67 | 0.48 | 0.44 |

The first row is half too high. Its sample read 0.40 Gbps, and near the links' limit the forecast is steep in the rate.
