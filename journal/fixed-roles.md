# Each slot keeps its roles

A change of owners now applies only to slots that nobody has begun. This is the part of a larger design that was built. Commit 67e736cb has that design on paper, and
[the end of this entry](#what-was-not-built) says what was left out. [Waiting out short stops](waiting-out-stops.md) and [the judge of routes](slow-routes.md) came with it.
It replaces point 5 of [the series](sums-ahead-of-the-log.md), and a part of [the deadlines](deadlines.md).

## The problem

The sums are right, but the machines wait. These were measured at 81ce9419.

| case | result |
| --- | --- |
| [160 rented machines](last-machines.md), with no fault | Trainers waited for 23% of their time. A step took 2.3 s, against a limit of 1.1. |
| 16 real workers, of which two at a time stop for 0.8 s in every second, in bursts of 4 s that **wander** | The syncs carried 0.27 to 0.38 of the training. Plans that were replaced took 53% of the time, and their replacements 29%. |
| The same bursts, **fixed** on three machines | 0.81 to 0.93. With no bursts, 0.97. |
| Both, if only a death, a checksum or the deadline voids a sum | 0.55 to 0.73 wandering, but 0.64 to 0.67 fixed |
| ... and with steps of 4 s | 0.79 to 0.81, but 0.59 to 0.67 |
| [An outage of 15 s](bugs/short-outage-collapses-the-syncs.md) | Training stayed at 27 to 39% for at least 90 s. |

Seven changes of rule were tried, and none won both kinds of burst. The reason is that the leader had one tool. To stop relying on a member, it had to end the series, which voids up to ten finished slots and refills the links.
So it could act early and void sums for stops that would have passed, or act late and wait for machines that stay starved. Since each act was dear, it also remembered them, as rests, bans, broken routes and drag. Those outlast their causes, and need dampers. A review counted 139 constants, and 18 causes that void a sum.

It now has two tools. **Changing the future is free. Redoing the past is dear, and so waits for as long as it would take.**

## The rules

They hold for sums that draw on deposits. A sum that trainers wait for has one slot, and keeps its deadline and rests.

1. **A deal is fixed.** It names the owners, shares and routes of a range of slots. A plan carries up to three earlier deals beside its own, each with the slot at which it stops (`StripePlan.earlier`).
2. **A new deal begins with the first slot that is not open.** The open ones are those of this step, as many again, and four more. So nobody can have begun it, and no member has to be asked.
   Only an owner that [cannot even send its offers](bugs/thin-owner-keeps-its-open-slots.md) loses the open slots too.
3. **A further contributor begins there too,** whether it is new or comes back from a rest. Receivers may come and go at any time.
4. **A new leader goes on with the open slots,** if it has followed the last plan.
5. **The judge acts on the future.** After each step, `leader/judge.py` adds up how long the steps have waited for each member. That counts only while the trainers have no slack left and the backlog is not being repaid.
   A member that has taken a quarter of the last ten seconds owns nothing in the next deal, if the rest of its cell would be quicker without it. If it owns nothing already, it rests.
6. **The deadline acts on the past.** A step waits for a holdout for the trainers' slack, and at least for as long as summing the step again would take. Only then are the open slots summed again.
7. **After an outage nobody is blamed.** All streams are renewed once, and no wait counts against a member while TCP may still be backing off.

`leader/lookahead.py` decides in one place whether a plan can go on with the open slots. It compares each open slot's roles under the old and the new view, and begins anew if any differs.
An edge numbers only the slots that it carries, so it keeps its streams through deals that do not use it.

## Why the sums stay right

Nothing above is trusted for safety. The checks before a proposal are as they were.

- **Only committed offers count, each once.** A member marks what it has committed, and an owner what it has added, salted with the slot. A total with a withdrawn, uncommitted or unselected offer does not cancel.
- **All get the same bytes.** A slot's rounding depends on its deal, but the record has the hash of the whole update, and a member takes only a total with that hash.
- **A step is confirmed as before,** once two thirds hold it. There is still one open step, so audits, leases and the screening do not change.
- **Each step ends.** Within a step, the deadline only ever removes contributors and owners.

## What it gains and costs

The deals add little to the pace beside stops, at most from 0.75 to 0.77. An owner that is relieved still holds up all the open slots, which outlast a burst of 4 s. The paper design had feared that.
[Waiting](waiting-out-stops.md) is what mended that case. The deals serve links that slow down, members that return, and changes of the lead, none of which now voids a sum by itself.

| simulated | before | now |
| --- | --- | --- |
| Traffic between regions beside `noisy` machines, in updates for each sync | 10.5 | 6.3 |
| ... the median lag, in steps | 21 | 8 to 11 |
| The highest lag beside one machine that stops and goes | 13 | 17 |
| ... and beside 30 slow links among 160, and then a death. Nobody waited. | 10 | 33 |

[On 160 machines](pacing-on-machines.md) the calm pace is the same, and more offers count beside slow links, for more waiting. Longer steps and more open slots take up to 2 GB more memory there. Those runs, and the last row above, still had long steps beside slow links.

**The thresholds are no fewer.** `group/leader/` and `group/stops.py` had 97 constants before, and have 97. The design had promised to delete 37.

## What failed on the way

- **Long steps at any time.** A step of eleven syncs is dear to sum again. It may now follow only a step in which nothing was, and which had a fitful member, and a new series sums its first step alone.
- **Unseating whoever was last.** The rest of its cell then had more to carry, and was last in turn. The judge now asks whether they would be quicker.
- **Letting only a fifth of a region own nothing.** An owner came back too soon, and its next miss voided all open slots. Under streaming it is now half.
- **Counting on an edge's numbers across deals,** which left [a stream standing still](bugs/stream-stands-still-after-a-new-series.md).

## What was not built

- **A new try for single slots.** The loss of a contributor or of an open slot's owner still voids all open slots, the finished ones too. That needs streams whose sinks are numbered by try, which was the design's risky step.
  It is what still stands between [a rolling restart](bugs/each-leave-begins-the-sum-again.md) or a lasting starved machine and the calm pace.
- **One judge with no memory.** Bans, rests and drag remain, since a wrong guess about a contributor is still dear. Without single tries they cannot go.
- **Classes of link in the deal.** `Attempts`, `Follower` and `Exchanger` keep their own tests of a tight link.

## The options that lose

| option | why |
| --- | --- |
| Another threshold | Seven were measured, and each lost one kind of burst. |
| Only wait out silence | It loses a quarter beside fixed bursts, since nothing takes the starved out. |
| Several open steps, or [parcels](deadlines.md#the-options) | Audits, leases and the screening would all have to trail. |
| Take a late offer out of a finished total | The totals are quantized on the way, so nothing can be subtracted. |
| Two owners for each stripe | It hides any one stop, but doubles the traffic on links that have 2.2 times an owner's rate. |
| Ask the members which slots they have begun | It costs a round trip, and a frozen member does not answer. |
