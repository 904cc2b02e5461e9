# Why some joins were slow

Medians hid several separate faults. We found each by printing, for the slowest join of a run, every donor's
rate and debt 20 times a second, and beside it the donor's own limit.

| what the trace showed | cause | change | result |
| --- | --- | --- | --- |
| 128 MB on order from a link of 240 MB/s | The meter took the bytes of a 20 ms gap between readings for those of its 6 ms span | It interpolates | Waste on `mixed` fell from 20 to 44% to none |
| A near donor sent nothing for 200 ms | TCP's least timeout, after slow start overflowed a short queue | 40 ms where the kernel allows it, with acknowledgements within 20 | Such gaps are gone from the traces |
| In `crowd`, donors of 1,200 MB/s sent 40 to 300 | Each had learned its limit from its first joiner's slow link, and raised it by 5% a second | That limit is lifted when a second joiner comes | Median 9.5 to 8.1 s |
| A limit of under 1 MB/s | One loss in slow start | A lone joiner's limit needs eight spans of traffic first | |
| In `full`, the donor at 27 ms held at 2.1 GB/s of 3.0, with an empty queue | The capacity was taken from the spans before the overflow | The limit regains the best span's rate by a tenth at a time | |
| ... and then at 1.2 to 1.5 | Its window did not cover the joiner's own late turns | 25 ms more | 2.3 to 3.0 GB/s |
| The first joiners of `crowd` were the last | 64 streams on a link of 15 MB/s, each sending tiny packets | A settled far link keeps one stream for 128 KB in flight | Worst 11.7 to 10.4 s |
| On loopback, 25 GB/s fell to 3 for the last 0.4 s | The witnesses hashed 24 GB at every step from the last order on | They start 0.1 s before the end | With the rows above, 1.9 to 1.5 s |
| After a link was cut to a twentieth, its last 2 MB took 1.3 s | A new order waited behind the recalled bytes, and a moving donor was never relieved | It rests until they have drained, and is spared only briefly | 2.6 to 4.2 s became 2.4 to 2.7, and 3.8 once |
| 155 MB waited at a crowded donor, and came back 1 MB at a time | One recall for each rest | All that it has yet to copy comes back at once | |

We nearly removed the pacer, since `crowd` was faster without it, and had shorter steps. But `eighth` took
3.1 and 2.6 s without it against 2.4, and `staggered` needs it.

## What did not help

| | |
| --- | --- |
| Orders that cover 0.6 s, not 0.25 | `crowd` got worse: early rates are too high, and slow links were given 50 MB |
| Counting a donor's queue only if every sounding shows it | No change. The false limits came from the lone joiner, not from noise |
| A window of 16 MB for every far donor from the start | Donors at 80 ms became the tail of `far`, 0.80 s against 0.70. It is kept for 30 ms, where it saves about 40 ms, and shrinks with the square of the round trip |
| A window that runs 60 ms further ahead in slow start | 146 MB on order from one link, its queue overflowed, and the repair was the tail |
| Witnesses that start only with the last byte | A step interrupted them in one run, which cost 0.35 s |
| 20 or 32 streams to a far donor, not 64 | No gain |

## Part of the gain is the lab's

Its 12 lanes fell behind while hundreds of far streams were in slow start, whose packets are small. With 24,
one run of `eighth`'s first transfer took 1.94 s where it had taken 2.2 to 2.7. In `full`, the lanes' own ticks
were most of 430,000 context switches a second, so a lane that carries only long paths now ticks up to every
0.5 ms. That gave about 3%. Waking a far stream's threads for four blocks at once freed two or three cores,
and gave no time. Neither version of the lab was run with the other's library.

## What still limits it

- **300 MB from far donors** is round trips. The layout is known after four, the first bytes come just after,
  and slow start takes six more. One lost packet at the end costs two more, with full queues, and admission one
  or two. So the p95 of generated joins has hardly moved. Ordering before the layout has come would save one.
- **`eighth`**: seven of ten donors are 70 to 80 ms away. Their rates double once a round trip, with a window of
  any size, and the links are full only from 0.85 s. The transfer then ends near 2.15 s against a bound of 1.4.
- **`full`**: the donor at 70 ms needs 1 s to fill its link, and then the machine has 3 to 7 idle cores of 32.
  Of 85 core-seconds, the streams took 43, the lab's wires 21, and the trainers' steps, copies and hashes 15.
  The joiner's last hash adds 0.15 to 0.2 s. Hashing the parts that have landed while the last are in flight
  would hide about half of that, on a machine with cores to spare.
- **`crowd`**: in the trace of a 9.1 s join, almost nothing came in the first 0.5 s, and the joiner's NIC was full only after
  1.5 s. It then took 130 to 175 MB/s of its 156, packing included, and in the last half second some links had run dry.
- **24 GB on loopback** is bound by cores and memory. Of 39 core-seconds in a 1.9 s join, the streams took 22 and the trainers 15,
  half of that for hashes. The joiner's last hash, 0.24 s, follows the last byte.
- **A large part on a link that slows** has to be cut again at an agreed step. If that step is missed, it costs a second.
- **Dense steps**: a donor copies nothing during `apply`, and its pool lasts 0.17 s at 25 Gbps. With four 6 GB
  workers on one machine, `apply` took longer than that, and every link stood still at every step.
