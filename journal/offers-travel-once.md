# An offer travels once, and a late member still receives

This is the data path of [the sums with deadlines](deadlines.md), which has the leader's side and the figures of both together.

## The problem

At 7B a sync U has 36 MB, and one is due every 0.4 s. A link of 1 Gbit/s needs 0.30 s for it each way, so it may idle for a quarter of the time. Three things wasted more than that.

- **Each plan moved every offer again,** although a remedy changes only a few owners.
- **A member that a step went without had to fetch whole copies,** which start only once the step is decided. So it stayed some steps behind. After another's fault, sound members at 1 Gbit/s counted in 4% of the syncs.
- **A thin uplink could only be waited for or rested.** It then counted in 2% of the syncs, too few for each part to come round within the sampler's eight rounds.

To keep slow links busy, [the next step's sum started early](two-sums-in-flight.md). That needed each step's length two steps ahead, an identity for sums that outlived their plans, a flag for revised offers, and offers packed end to end. Any change of members voided both sums.

## The design

1. **Deposits.** A trainer hands each offer to its sidecar as soon as it is made, under its sync's number, which is its *slot*. All offers are cut alike, so a stripe's owner does not depend on the step that will carry it. The stripes go at once to the owners of the last plan, on streams of their own. A commit names only slots.
2. **The sender alone says what an owner keeps.** Each `Manifest` lists all of it, and is repeated twice a second. So no message has to arrive, and an owner has no rule of its own for letting go. A new plan sends only the stripes that some owner lacks.
3. **A sum waits for no commit.** An owner goes by the plan's slots, and [now by later ones too](sums-ahead-of-the-log.md). It adds whatever each contributor has deposited there. If a member then commits something else, as when the screening clips it, the marks do not cancel. The next plan takes only what has been committed.
4. **Nobody waits for a receiver.** Owners keep the totals of 16 decided steps queued, within 512 MB. A late member follows each plan to its end, and asks only for the records. It falls back on copies if its stripes stand still for 1.5 s, or the owners have let them go.
5. **A member with nothing to give stays in the plan,** with empty slots. So a missed sync changes no edge.
6. **A thin uplink limits itself.** After a miss that its uplink has caused, a worker makes one offer at a time, for a sync that is far enough ahead, and prefers the part with most unsent work. It commits only offers that have left. It carries all again as soon as one leaves within the period.

The third and fourth together replace the early sum. Total n queues behind total n - 1 on a slow link, and step n needs only that member's header, which follows total n - 1.

## The options

| option | verdict |
| --- | --- |
| Keep the early sum, and add a store of offers by step | It adds a mechanism and removes none. A thin uplink needs its offer to leave many steps ahead. |
| One sum for each sync, ahead of the log | A step of several syncs is what lets a busy sidecar catch up. With syncs of 50 ms it would do twelve times the work. |
| Count the header of a member that is some steps behind | Only this would never wait for a slow receiver. But audits, the screening's memory and leases all go by the present step, as [for parcels](deadlines.md#the-options). |
| Deposits on the streams of the totals | A stream takes its sinks in order. Between two owners, offers would wait for a plan that the receiver has yet to hear. |
| **Deposits by slot, and sums by step** | Chosen. It opens one more near connection each way between two owners of a cell. |

Other gradients still travel with each plan. Their trainers wait for the sum, so nothing exists ahead of it, and float32 values are added as they land.

## Why it is right

- **Only committed offers count.** Each member marks what it has committed, and each owner what it has added. The leader proposes a total only if all marks cancel, so a stale, replaced or damaged deposit costs one more plan.
- **A damaged copy does not last.** What a commit has drawn on is withdrawn after its step, and travels again if its sync was put off.
- **An offer counts once,** because nothing about headers and leases has changed. An empty slot has an entry without weight, as a missed sync had.
- **A voter accepts only with the whole update,** late or not. A late member takes a total only if its hash is the record's.
- **Memory is bounded.** A member fills at most 24 slots, and streaming two steps' worth, which is 360 MB at 7B. An owner keeps its share of each, so about as much. It refuses a manifest that lists more.
- **Traffic is as before.** A member sends each offer once and receives each total once. The sender dials, so NAT is no obstacle.

## What each change gave

All figures are of single runs or seeds. Those of real processes are from three cores of a busy machine.

| change | case | before | after |
| --- | --- | --- | --- |
| Deposits, while the leader still waited for receivers | Simulated: 4 links of 28 at 1 Gbit/s | | 47% of their offers count; highest lag 10 |
| Nobody waits for a receiver | The same | 47%; 10 | 100%; 8 |
| Owners do not wait for commits | The same, and then a death. At most 80% can count. | 66% | 72% |
| An owner does not wait for its own trainer to apply the last step | Simulated: rates that wander, and stalls, with two seeds | 96 and 97% training | 100% |
| A thin uplink limits itself | Simulated: a third of the needed rate, which allows 29% | 2% | 25% |
| Rows are added by the syncs' vector code | One core adds 36 MB, in cells of 2, 7 and 16 | 47, 20, 14 ms | 22, 9.5, 7.8 ms |
| BBR starts anew when its rate has collapsed | 10 calm workers, at a sixteenth of the size | highest lag 13 and 19 | 4 |

**With no fault, it is level with the early sum, and no faster.** Six workers on links of 25, 10, 6.3, 4, 1.6 and 1 Gbit/s ran with syncs of 36 MB, on eleven shared cores with clocks slowed twice. The two designs took turns, for 14 s each after a start of 7 s, whose backlog sets the highest lag.

| | time in `commit` | highest lag | lag at the end | offers counted |
| --- | --- | --- | --- | --- |
| The early sum | 0.5, 0.7, 0.6% | 8, 15, 8 | 3, 7, 3 | all |
| Deposits | 0.6, 0.6, 0.5% | 14, 7, 10 | 2, 3, 4 | 93%, all, all |

This was not timed on quiet cores. Nor were short steps with a small overlap between far regions, where two sums in flight hid more of the round trips than one can.

## What a sync costs

Core-milliseconds for each sync of 36 MB, among six workers in two regions on three busy cores, with clocks slowed four times (`torch_links.py --workers 6 --gbps 10 10 10 10 10 1`). The kernel's share includes some of the lab's forwarding.

| process | passes over U | least | measured |
| --- | --- | --- | --- |
| An owner's sidecar, in a cell of three | 4 through the cipher and the kernel, 2 additions, 5 hashes | about 70 | 215 to 345 |
| The sidecar of a member that owns nothing | 2 through the cipher and the kernel, 3 hashes | about 20 | 150 |
| A trainer, without making and applying the offer | Its peak and its hash | 5 | 30, and 93 to 140 before |

The least is from the passes' own rates here: 8 ms for the cipher and the kernel's copy, 13 for an addition and 1.4 for a hash. The trainer's time was fresh pages: each offer was made in new memory and then copied. It is now made in the memory that the sidecar reads.
An owner's profile is flat: Python 18%, the additions 17%, switching threads 15%, hashes 8%, the cipher 7% and the kernel's copies 5%. So an owner needs under one core, and what stands in the way is that each stream's threads wake for every block.

## What is not built

- **Warm edges.** A sum on new far edges takes about 0.9 s where a warm one takes 0.25: a link's handshake, a stream's, and slow start. Only a deal that can wait could be warmed first, which a death or an unseating cannot. So it would save under a second at each such deal, and the leader makes those rare instead.
- **A new plan still sends all totals again,** even if only an owner has changed. A stripe's rounding depends on its tree, so the marks would have to span plans.
- **A member that falls back on a copy gets the whole update,** although it may lack only one owner's stripes.
- **Totals that are queued for a slow receiver count as a backlog** when [a donor's blocks wait for its steps](steps-go-first.md).

On simulated machines whose rates wander by two times, and that stall now and then, the weakest owner is the limit and not this path. Two seeds trained for 81 and 83% of the time. With steps of 3 or 11 syncs that was 79 to 81%.

## What failed on the way

- **Rates from whatever was sent.** A deposit that left beside a total showed twice the rate of one that left alone. Calm groups then dealt their shares anew, and each deal cost a second on cold edges. Every link that sends an offer within one sample now counts as alike.
- **One far edge crawled for seconds, in a calm group.** `ss` showed a timeout, and then a pacing rate of 91 kbit/s on a stream that had carried 24 Mbit/s. The likely cause is that BBR keeps its rate for ten round trips and ignores an idle sender's samples, so that the lone packet after a timeout became the rate. The restart has no test.
- **Steps that were too long.** A step had at least three quarters of the last one's syncs, to spare fresh memory. After a fault it then waited with idle links for its last sync, and the lag stayed at 7 to 11 for 15 s. The floor has gone, and shared memory of other sizes is kept for a while instead.
- **Holding an owner's later deposits back until its sum has ended,** so that they would fill the pause between two sums. On the wandering machines, with rarer remedies, training fell from 96 and 98% to 92 and 95%. A window of two offers was worse than one of ten, too.
- **A thin uplink that went by its last offer.** One quick sample made every later offer too late, so that none gave another sample. An offer that is too late now lengthens the estimate.
