# Sums that run ahead of the log

## The problem

On 160 machines a healthy step of five syncs took 1.9 s, and stood for 2 s of training. So a backlog was never repaid, and [every hiccup went into training](where-the-time-goes.md).
The machines' counters, laid over 57 steps that had one plan each, split that time:

| part | seconds | links, in Gbit/s: median; busiest tenth |
| --- | ---: | --- |
| Applying five syncs, and the next commit | 0.09 | Deposits begin to leave. |
| All links are full of totals and deposits | 0.9 | 0.7 to 1.3; 1.4 to 2.1 |
| The weakest owners finish | 0.45 | 0.03 to 0.3; 0.4 to 1.0 |
| Tallies climb the trees with the heartbeats, and the voters vote | 0.35 | 0.01; 0.2 |

We had expected the trainer's side to matter, and it did not. The links idled for the last two parts, because no total could start until the last step had been decided.

## The design

1. **Each slot has a sum of its own.** It needs only the plan's roles and that slot's deposits. Its rounding and its marks go by the slot, and not by the step.
2. **Plans with the same owners form a series,** and a slot's sum belongs to the series. A plan that continues one lets the members sum ten further slots, within 256 MB. Five travel at once, and each stream sends the earliest first.
3. **A step only gathers.** Each member copies its slots' totals into one update, hashes that, and marks what it has committed. The leader's checks, the record and the vote are as before.
4. **Receivers come and go within a series.** Their owners send them the totals that are open. While the group is behind, a newcomer's offers count from the first slot that nobody can have begun. Its sidecar tells its trainer, which leaves the earlier slots empty.
5. **Anything else begins a new series:** a doubt, a remedy, a sync that was put off, a contributor that goes or comes back, or a change of shares or leader. Its first plan does not go ahead.
6. **A thin uplink says which slots it leaves empty,** as far as its trainer has come. Its offers are not sure until they have left, so it would otherwise hold each slot back until its commit.
7. **News climbs at once.** A heartbeat leaves as soon as all contributors below a member have their marks, and as soon as three quarters there hold the total.

The plan names its first slot, so an owner no longer guesses at its trainer's next commit.

## Why it is right

- **Only committed offers count.** A member's marks are of the step's commit and an owner's of what it added, each salted with the slot. So a total that holds a withdrawn offer, a dead member's, or another slot's does not cancel, however long ago it was made.
- **A wrong total does not last.** A series goes on only from a plan whose total was proposed, to the slots right after it. A step that is taken with no gradient is followed by the same slots, and so by a new series.
- **A newcomer that offers too early** is seen in its description, and the step is summed again. If that check were wrong, the marks would still not cancel.
- **Audits, leases, screening and what a voter holds** have not changed, because there is still one open step, and nothing that is made ahead reaches a trainer.
- **No stream blocks another slot for good.** A stream waits for a sink that has yet to be opened, and keeps the order of its blocks. A plan never closes a slot that the last had opened, and a sender mixes only slots that are open in the same plan.
- **Traffic is as before,** unless a series ends. Then up to ten totals are made again.

## The options

| option | verdict |
| --- | --- |
| Several open steps in the log | Audits, leases and the screening's memory would all have to trail, as [for parcels](deadlines.md#the-options). It would hide only the vote and the apply, which this hides too. |
| The [early sum](two-sums-in-flight.md) of the next step | It needs each step's length two steps ahead, and hides one step at most. |
| Longer steps | They spread the idle 0.8 s over more syncs, but add lag, and keep each step waiting for its weakest owner. |
| Each slot keeps the roles of the plan that opened it | A change of shares would then void nothing. But a member would have several deals' streams and deposits at once. Not built. |
| Rank newcomers only every few steps while behind | By arithmetic, three slow steps and four quick ones just break even. Not built. |
| **Sums by slot, in a series** | Chosen. |

**Parcels were still not built,** so the two designs have not met on the same traffic. This has their sums that do not wait for the log, at 6 U between four regions where they need 12. It lacks their regions that close without the others.

## What each change gave

**On real processes,** sixteen workers in four regions had links of 1.44 Gbit/s and syncs of 14 MB, as the rented machines do. Every sidecar was then frozen for 8 s (`torch_links.py --workers 16 --regions 4 --scale 0.4 --gbps 3.6 --apply-ms 16 --faults backlog`).
The two commits took turns on 32 AMD EPYC cores. Points 1 to 3, 5 and 7 were timed together. A star marks a run whose host was starved, from which nothing follows.

| | before | after | limit |
| --- | --- | --- | --- |
| A step of five syncs in the backlog, in s | 1.66*, 1.58, 1.50* | 1.10, 1.16*, 0.94 | 0.83 |
| Lag 20 s after the thaw, from about 25 | 20*, 17, 15* | 3, 3*, 3 | |
| Highest lag while calm | 8*, 6, 6* | 5, 4*, 4 | |
| Core-seconds of the whole run, which made a seventh more syncs | 776*, 751, 711* | 894, 818*, 828 | |

**Simulated,** among 24 with syncs of 14 MB and one seed each. The sums stood still for 10 s.

| links | lag 20 s later, from about 29: before | after |
| --- | ---: | ---: |
| three times the needed rate, where an owner needs two | 24 | 19 |
| as uneven as the rented machines' | 19 | 8 |
| `noisy`, whose rates wander: training with two seeds | 100 and 96.5% | 96.5 and 99.7% |

Wandering rates gained nothing. There one owner or another is always below twice the needed rate, and only the shares can mend that.

| change | case | before | after |
| --- | --- | --- | --- |
| Going ahead, by itself | Simulated: six at 6 Gbit/s and 36 MB, from a lag of 26 to 3 | 5.0 s | 3.0 s |
| News climbs at once, with the series | Simulated: seven with steps back to back | 0.60 s a step | under 0.37 |
| Newcomers enter a series | Simulated: twelve join twenty that are behind by 17; lag 27 s later | 19 | 14, and 18 on later code |
| ... and what it costs | Their first offer counts after | 3.5 s | 6.8 s |
| A thin uplink's empty slots | Simulated: one of nine, from a lag of 27 to 3 | 9.0 s | 6.5 s |
| Deposits do not send each poll to a thread | Core-ms of a sidecar for a sync of 36 MB, among three on busy cores. It is hardly above the noise. | 154, 157, 161 | 150, 152, 146 |
| `commit` waits for no helper thread that has yet to begin | Adding 27 million values on eight busy cores, in three runs each | 7.1, 6.1, 7.9 ms | 4.6, 4.8, 6.1 ms |
| ... the same for its copy, whose work was shared out already | | 3.4, 3.4, 4.0 ms | 3.0, 3.4, 4.4 ms |

**On 40 rented machines,** one run each. Calm steps carried two syncs in 0.78 s, and waited only for the last trainer's offer. A backlog was repaid at 1.04 Gbit/s, where plain TCP gave the median machine 1.24. On slower machines, of 1.09 Gbit/s, a cut between two regions
left 92 to 95% of training while a backlog was repaid. But each step of a crowd's entry took 2.9 s: 1.4 s for a newcomer's commit, and only then its sum. That led to point 4.

**Sums that trainers wait for** (`benchmarks/group/sums.py --mb 37`) took 287, 272, 262 and 266 ms at 87b1b0e9, and 301, 280, 283 and 256 now, in turn on 32 quiet cores. A third pair of runs had a starved host. The means differ by 3%, which is within the spread,
so the 9% of [an earlier timing](deadlines.md#figures) was not found again, and no cause was found. `Replica` beside DDP ran past the time that it had been given, and has no new figure.

## What failed on the way

- **Sending the news at once for gradients that are not deposited, too.** The timing above had it. Without it the sums took 282 and 267 ms, so it gained nothing, and the leader came to rest a slow receiver whose values had counted.
- **Three steps' worth of deposits ahead, in place of two.** Of six `noisy` seeds, three ended with less lag and three with more. Going ahead in a series' first plan was as mixed.
- **A later exchange's peers for an earlier wiring.** A member that committed after another had left lost that one's address, and its sidecar ended. A test on real processes found it.
- **Numbering a new series' sinks straight on from the sender's last.** A late sender can miss a plan that is soon replaced, whose sinks its receivers have opened. They then took its lower numbers for a restart, and closed streams that held its stripes.
  On 40 machines two steps in a row stood still for 4 and 5 s. A sender now leaves room for one plan's sinks.
- **A list of the plan's fields as its roles.** It lacked the relays as soon as they were added. The roles now follow from the layout, and each member compares its own duties too.

## What stands in the way

1. **The weakest owner's mean rate** is now the limit. In a backlog its deposits and totals queue all the time, while the other links have room.
2. **A change of shares voids the totals ahead,** and costs two steps that do not overlap.
3. **A contributor that comes back** voids them too. It could enter as a newcomer does, but one that comes and goes would then never count while the group is behind.
   A member that has deposited nothing ahead, such as one whose trainer rests, holds each slot back until it commits. The group then sums as it did before.
4. **`commit` costs a model on the CPU 4 to 5% of its time.** It moves 324 MB for each sync of 27 million values, which is 1.6% at 50 GB/s. A GPU does both passes itself.
5. **An owner's sidecar needs about 125 to 150 core-ms for a sync of 14 MB,** in a cell of two. Its profile is flat: the kernel 40%, Python 23%, the two additions 15%, hashes 8% and the cipher 5%. The copy into the update added about a tenth.
