# Bursts of joins

Both cases have five members and 25 joiners that start within 50 ms and list the same three donors. All run
on one machine of 32 virtual cores.

| case | state | NICs | time for the donors' links to fill all 25 |
| --- | --- | --- | --- |
| slow | 60 MB | 0.5 Gbps, 10 ms | 8.0 s |
| fast | 300 MB | 25 Gbps, 2 ms | 0.8 s, but the machine is the limit |

## Relays, against none

The runs without relays are 99c7009 with `fellows.WORTH_S` out of reach. One run each, unless two are given.

| last join | without relays | always relaying | as now (b118a82) |
| --- | --- | --- | --- |
| slow | 10.2 s | 3.3 and 3.5 s | 3.2 s |
| fast | 2.3 s | 3.2 and 5.0 s | 2.8 s, with no relaying |

On slow links fellows carry about 70% of the bytes, and the burst ends in well under the time that
the donors alone would need. In the fast case relays only add a copy into fresh pages, 200 handshakes and
more planning to a machine that has no cores left.

Our first rule let each joiner decide from its own rate. It cannot tell a slow link from a busy
machine, and relayed in both cases. Now the donor decides, since it sees the whole burst: it names the
fellows only if it has been sending under 400 MB/s, or would need over 20 s.

Each joiner asks donors for blocks in a shuffled order of its own, and first for those that no fellow has.

## Pacing

Under the slow burst a donor's counters showed up to 70% as many bytes resent as delivered. Step traffic
shares that queue, and the longest step was 2.5 s on a loaded machine.

| signal | verdict |
| --- | --- |
| A configured rate | Nothing is configured |
| Delay alone | A stream that sends a block every 100 ms updates its smoothed round trip too slowly |
| Loss alone | Would throttle a link that loses 2% at random |
| Both, on most joiners' paths at once | Used: then the queue is the donor's own |

The first law, which [a later one](step-traffic.md) replaced: the donor sends at 88% of what got through, and creeps back up. Resent bytes fell to a few percent
or less between probes. The first version dropped its limit whenever a joiner arrived, which in a burst is all the time.

**The target of 800 ms for the longest step was missed.** On an idle machine it was 1.25 to 1.35 s in
the slow case (0.93 s without relays), and 0.73 to 1.0 s in the fast one. We have no run on an idle machine
without pacing, so its share of the gain is not known. The first overflow comes before there is anything
to measure, and in the slow case the members must also feed each update to 25 learners.
