# Links with little room can collapse under the sums' bursts

Subject: Views. Rank 3. Open.

**Found by** a test on separate machines, by a model, with syncs and links scaled to an eighth of a 7B model's.

**How it shows.** Among 160 members, 24 were capped at 400 Mbit/s and six at 125, which stands for 1 Gbit/s. Training fell to 0 to 20% for the 100 s that were watched.
Among 36 it fell to 10 to 53%. Those machines' packets have 60 KB, which probably makes it worse. Eight workers in the lab keep pace on such links.

**Cause.** About eleven unpaced near streams burst into each slow link, which then resends as much as it delivers. The slow members are also found one at a time. Slow owners now lose their stripes together, but among 160 the first stall still lasted 20 to 45 s.

**Tried.** Commit 49d96c2c paces every stream at 1.7 times its needed rate while sums overlap. That gave 98% among 36. But a paced link does not show its rate, so the shares
were badly dealt, and 160 members on equal links trained 51 to 63% of the time in place of 97%. It was taken out. Pacing needs another way to measure the links.

**Test.** None. It needs separate machines.
