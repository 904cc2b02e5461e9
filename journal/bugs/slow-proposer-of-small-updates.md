# A proposer whose link crawls holds up a run of small updates, and is not named

Subject: Views. Rank 4. Open.

**Found by** an independent test of slow links, by a model, in one run at each rate.

**How it shows.** Four streaming workers have updates of 0.2 to 0.5 MB. The proposer's link falls to 1.2 Mbit/s, with a queue of 3.5 s. One step stood still for 36 s, until the link was restored.
At 4 Mbit/s, where 5.4 were needed, nobody was named in 33 s, and all waited for 16 s. No work was lost.

**Cause,** by reading. Links are timed only in sums of 512 KiB or more, and blamed only from 256 KiB, since a busy host makes smaller ones look slow. See [slow members](../slow-members.md).

**Test.** None. In the simulator, four workers with updates of 0.2 MB are back at their pace a minute after the proposer's link falls to 4 Mbit/s.
