# Choosing, freezing and sharing a step

## Agreeing on a step with no extra round trip

Asking the donors for their steps and then pinning one costs a round trip, and a far donor hears from
the joiner 200 ms after a near one, when the step may be gone. So the first donor to answer chooses, and
tells the others over the group's warm links. If it has already sent its gradient, others may have
applied the next step, so it chooses that one.

That wait is the price. In generated four-region runs about 4 joins in 10 waited 100 to 250 ms for
the pin. Taking the published step anyway would remove the wait, but could lose the far donors, and
behind a slow near link they carry most of the state. We kept the wait. The slowest joins were those with
no fast near donor, and it was not their main cost.

A young snapshot is shared only with a joiner whose neighbors were all told of it. Otherwise the
second joiner would get a step that its other neighbors had already left.

## How fast to freeze

For 300 MB, best of four:

| threads | 1 | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| hash, ms | 22 | 10 | 4.6 | 3.3 | 2.2 |
| hash and copy, ms | 46 | 18 | 11 | 6.7 | 4.5 |

A copy need only outrun the links and end before the next `apply`. It starts on few threads, and gets
more when a joiner arrives and when the trainer is about to wait. One thread for a hinted copy was too few:
one run paused a donor for 72 ms.

Mapping a fresh 300 MB slot takes 260 ms, so it is done ahead. We first used `MADV_POPULATE_WRITE`. It
holds the process's memory-map lock, which each new thread needs, and a 3 GB pull made while a slot was
being mapped began after 90 to 135 ms. Reading each page does the same work without that lock: 20 ms.

## Whole copies, against stripes

`benchmarks/join/loopback.py --gb 1.2 --donors 5`, with `--pause` (every donor steps as the pull begins;
all five share one machine) and `--kill` (one dies at 30%; one run each):

| budget | longest pause | transfer | with a donor killed |
| --- | --- | --- | --- |
| whole | 46 and 67 ms | 0.26 s | 0.26 s, no waste |
| 40% | 8 to 27 ms | 0.22 s | 0.22 s, no waste |
| 25% | 2 to 31 ms | 0.20 s | 0.51 s: a retry, and 95% waste |

A whole copy of 24 GB paused one donor for 267 to 413 ms in the same test.

Stripes pause less, but the slowest link must deliver whatever only it holds, and a dead neighbor leaves a
hole. So whole copies are the default for a state without parts, and stripes are what a budget under
the state's size gets.

Random fault runs with a quarter budget found three bugs. None gave a wrong state.

- A stripe cut for one ring of donors was shared with a retry that had another ring. Each retry renewed
  the hints that kept it open, so two repairs never ended.
- A budget of exactly a quarter, rounded down to blocks, needed five donors. It now rounds up.
- A freeze that was waiting for its step kept a slot that the table had given away, and later wrote over a
  snapshot being served. The block hashes caught it, and healthy donors were dropped for bad blocks. The
  table's property test had checked slots when a freeze was ordered, not when it ran.

## Pinning only into ready memory

Mapping ahead was not enough. It ran in idle time, which a busy trainer does not leave, and a pin did
not wait for it. A state with parts had no slot mapped at all. For 600 MB, in ms:

| threads | map | copy, mapped | copy, not mapped | hash alone |
| --- | --- | --- | --- | --- |
| 1 | 549 | 93 | 616 | 62 |
| 4 | 205 | 22 | 220 | 20 |
| 8 | 209 | 16 | 216 | 11 |

More threads for the copy cannot help, since faults stop scaling at four. So a slot is filled only once
it is mapped, a waiting joiner gets four ordinary threads for that, and a burst shares the first slot
while the second is cold.

The figures below are from `benchmarks/join/one_step.py`, on 8 cores of a machine that was busy with other work.
A lone founder that computes on both of its 2 cores, and eleven joiners from its first step on
(`--joiners 11 --member-cores 2 --busy --step-ms 50 --gap-ms 150`):

| state | longest pause before, ms | after |
| --- | --- | --- |
| 300 MB, four runs | 178, 183, 190, 1,258 | 17, 20, 40, 41 |
| 1 GB, one run | 1,365 | 400 |

The median join in the three quieter pairs rose from about 0.5 s to 0.6. With an idle founder, or joiners
that all came at once, the old code paused for under 90 ms, so our first reproductions showed nothing.

At first a cold donor that was asked for another's step gave only its vote. Servers that had started
together then lost each other's links by a few ms. It now adds a copy if its slot is ready before the step ends.

## One step of a state that rolls

A checkpoint cannot roll, and a whole copy at every donor undoes what parts save. Ten members, just
after their start (`--members 10 --parts 60 --checkpoint`):

| | state | longest pause | a donor's slot | pull |
| --- | --- | --- | --- | --- |
| a whole copy each, kept | 1 GB | 4,087 ms | 1,000 MB | 5.7 s |
| stripes, made for the pull | 1 GB | 30 ms | 201 MB | 3.3 s |
| | 2 GB | 31 ms | | 2.6 s |
| | 3 GB, with `--share` | at most 26 ms | 323 MB | 3.5 s |

At 3 GB a trainer held 3,318 MB before, 3,641 during and 3,319 after. The pauses include those of the
members' own joins, and at 3 GB the pull raised none of them. Only three donors hash the whole step, so
ten read 12 GB and not 30. The step is the next one if that is near, so the work has a whole step to run in.

The price is that ten such stripes hardly overlap: a donor's death costs a retry, and the slowest link
sets the time. A larger budget buys overlap. No rate is known before the first byte, and stripes sized by
the true rates [gained little under a small budget](rolling-or-pinned.md).

The slot and the rolling join's pool share one budget. Halving it would double the donors that either
needs. One mapping for both would save the faults, but a stripe would move whenever it grew. So the pool
is confined to what the slot leaves, its other pages are given back, and it gets them again afterwards.

## Stripes take turns

Each joiner needed most donors' one slot, and took what it could get. `scenarios/crowd.json` without
parts, with its sizes and the joiners' links cut to a tenth to fit 8 cores, which it still saturated:

| | got in within 30 s | retries each | waste |
| --- | --- | --- | --- |
| each takes what is free | 0 of 12 | 4 to 9 | up to 918% |
| offers to the oldest, and a shared ring; two runs | 12 of 12, in 13 to 25 s | 0 | up to 4.5%, and up to 27% |

Every donor sorts its joiners by when their pulls began, and offers its slot to the first. No cycle of
waiting can form, and no step is held until the ring is whole, so a dead neighbor is dealt no stripe.
That costs two round trips. Locking donors one by one in a fixed order would cost one for each donor.

Turns alone would take twelve transfers of 4 to 8 s at the least. Fixed stripes by rank could be shared
by anyone, but a joiner's few neighbors among 160 would seldom cover the state. So a later joiner adopts
the ring under way. We first kept a joiner from sharing after one failed attempt, in case the ring
was at fault. On a saturated machine 5 of 12 then got in, since one late vote cost a whole turn. It now
takes two failures, and a ring's voters are waited for.
