# Only an uplink that overflows its queue is paced

[A window in both directions](slow-links-at-scale.md) has since replaced the pace. The sign of an overflow is still the one below.

**Problem.** On separate machines, members whose links had little room resent as much as they delivered, and [training collapsed](bugs/unequal-links-collapse-at-scale.md).
[Pacing every edge](separate-machines.md) cured that, but it hid the rates by which the shares are dealt.

## On one machine

Sixteen workers of `benchmarks/adapter/torch_links.py` ran in one region, at an eighth of the real size. Each had a network namespace behind a router of its own. After 8 s, `tbf` queues of 80 ms
capped three at 400 Mbit/s and two at 125, both ways. The syncs need 90. With packets of 60,000 bytes, the slow member's streams that we sampled were in BBR's startup, and had resent a quarter to a third of their bytes.

Each row is one run on 32 AMD EPYC cores, with three or four groups at once on a busy host. The figures are for the third period of 15 s after the caps. Training is lost once the lag reaches 33.

| packets | paced | time in `commit` | last lag | dropped on the slow uplink |
| --- | --- | --- | --- | --- |
| 60,000 | nothing | 61.5% | 33 | 17.6% |
| 60,000 | the two slowest uplinks, named by hand, at 1.3 times the needed rate | 1.1% | 2 | 0% |
| 60,000 | the same at 1.7 times | 1.1% | 1 | 0% |
| 60,000 | both of their directions, at 1.7 times | 1.1% | 1 | 0.3% |
| 60,000 | **uplinks that overflow, at 1.5 times** | 1.9% | 1 | 0% |
| 9,000 | nothing | 2.2% | 13, down from 32 | 7.3% |
| 9,000 | **uplinks that overflow** | 1.9% | 1 | 0% |
| 1,500 | nothing | 2.7% | 4, down from 9 | 9.9% |
| 1,500 | **uplinks that overflow** | 2.1% | 1, down from 16 | 0% |

So at this size only the largest packets cause a collapse. The way down needs no pacing, since a total cannot come before the member's own values have gone up.

## The rule

Each member decides alone, and no message changed. Its uplink overflows if most of its edges are waiting, they resend over 3%, and they carry less than four times the needed rate.
If it owns no stripes, it then paces its edges for a minute. After that it runs free until it overflows again. A wrong guess costs a minute of sums that take two thirds of their period.

An owner in a large group also has many edges to other cells, which carry little. By reading, they could hide that its link is full, so only the 16 busiest edges now count. That change was not measured by itself.

## All members that are too slow leave the sum together

The leader used to leave out the first one. It then named that one again, and so waited for the rest. One plan now goes without them all.
With 160 simulated members and steps of 2 s, we slowed 24 links to 1.6 Gbit/s and six to 0.5. The next step took 15.3 s before this change, and 13.4 s after.
The simulator cannot take back a failed plan's stripes, so it overstates what a restart costs.
