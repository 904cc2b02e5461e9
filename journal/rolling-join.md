# Joining a state that cannot be copied

## The problem

A pull at one step needs that step to hold still somewhere. At 300 MB a donor keeps a copy and nobody
notices. At 24 GB there is no room for one, so each donor froze a stripe, and three things followed.

- Three donors with 2 GB to spare cannot cover 24 GB, so that join was refused.
- When the budgets only just cover the state, the stripes must be equal, and the slowest link sets the
  time. On `eighth` the links allow 1.4, 1.5 and 2.5 s, and the joins took 5.9 s, 8.3 s and over 11.
- Joiners could not share stripes. Of twelve that overlapped, one got in.

So parts have to come at different steps, and be rolled forward.

## Late parts

The obvious design applies each update to the parts that are there, and replays the missed updates on a
part that lands late. That part needs the rate, the scaler and the counters of those earlier steps. So
the library would have to save and restore the user's common state around each replay, `apply` would see a
step twice, and every optimizer would need proof that this is safe.

We avoided the problem instead. The joiner does not apply an update while a part of its present step is
in flight, and a part from a later step waits until the joiner gets there. Every update is applied once,
in order, to a growing set of parts, and nothing is saved or restored. The price is that the joiner runs
about a step behind the group during the pull. In the runs below, the time from the last byte to the end
of the check was 20 to 340 ms, of which catching up was at most one `apply`.

## Which step a part comes at

| option | what it needs | what goes wrong |
| --- | --- | --- |
| The joiner pins a step for each part, and three members vote on it | A pin ahead of every far donor, and three hashes of everything | Each part waits for a step boundary, and a missed pin starts it again |
| **One donor gives a part at whatever step it has, and says which** | Nothing agreed | A part cannot be shared between donors, and a corrupt one is found only at the end |

The second has no round trip of its own, and a donor that is interrupted by a step simply copies again
after it. That is why pauses fell from seconds to about 10 ms.

We first hoped that it would be enough alone. The lab draws tensor sizes from a lognormal, and in 12% of
seeds the largest is over a tenth of the state, which is the whole budget. So a part that is too large is
cut into pieces at one agreed step. That path is the first option in small, and it had most of the bugs:
three livelocks, all found by the simulator or the fault scenarios.

## The vote moves to the end

With no vote for each part, the last check is the only one. It compares each part with a juror that did
not give it, so two independent copies must agree. One member hashing all 24 GB would take most of a step,
and pause if the step came first. Shared among the jurors it is a third or less each, and they start when
the last part is ordered, so their roots are usually there before the joiner has finished its own hash.

Asking a mismatched part's own donor gives the diagnosis for free. If it agrees with the joiner, it is
corrupt. If it does not, the joiner's `apply` is at fault.

The check proves `apply` only for parts that it has touched. We tried exempting a joiner from its first
audit when most parts had been through `apply`, because that audit made two steps of 1.2 s with four
24 GB workers on one machine. An independent check then had a gradient from a wrong `apply` used: its one
wrong part had landed last. The exemption is in ced5b50. Now one audit both proves and seats a joiner.

## Against one pinned step

The rival is the pull at one step, after it too had been improved: stripes that joiners share or take in
turn, and memory that is mapped before the pin. One run each on one machine, in seconds.

| | bound | one step, in stripes | rolling |
| --- | --- | --- | --- |
| `eighth` | 1.4, 1.5, 2.5 | 7.3, 8.9, not done in 11 | 2.4, 2.4, 2.9 |
| its first join, with a donor killed at 30% | 1.4 | 8.5, a retry, 38% waste (with a third more budget) | 2.6, 0.3% waste |
| `crowd` | 3.8 to 7.7 | 11.2 to 19.3 | 4.2 to 9.6 |
| `full` | 2.6 | cannot cover the state | 3.8 |
| 300 MB, `mixed`, median of nine | 0.06 | 0.30, no waste | 0.30, 24% waste |
| 300 MB, `far`, median of nine | 0.13 | 0.75 | 0.72 |
| 300 MB, `long`, median of three | 3.2 | 3.17 | 3.32 |

A stronger rival, with stripes sized by rate and replay part by part, [lost too](rolling-or-pinned.md).

Both paths stay, since an opaque `apply` and a checkpoint cannot roll. At 300 MB they tie on time, and
rolling halves the memory, so the line is at 128 MiB, where two copies fit the memory target anyway.

## The planner, and what we got wrong

Blocks of one step can be raced and moved at will. A part cannot: moving it throws away what has come.

| what we saw | cause | change |
| --- | --- | --- |
| 7.2 s and 57% waste on `eighth` | The old rule for recalls, on rates that swing by half within a round trip | Smoothed rates, and twice the patience for a part that has begun |
| A 186 MB part went to the slowest link | Before the far donors are up to speed, the end seems 10 s away | Parts are small until the rates are known |
| Far links alternated between nothing and twice their rate | Ordering blocks had been the congestion control. With whole parts on order, 64 streams overflowed the queue | The joiner tells each far donor how many bytes it may have sent |
| The last 2 MB took a second | Streams in retransmission backoff | A part is given up once it is overdue by as long as another donor would need |
| Founders with equal states took 24 s to find that out | A part that is the same sends no bytes, so the window never opened | All roots are compared at once |
| In `crowd`, links idled for seconds | Large parts on slow links filled the pools, and the planner wrote those donors off | Large parts take turns in three quarters of a pool, and an idle donor is measured afresh |

Windows for far donors, as the first join of `eighth`, two runs each on a busy machine:

| | seconds | waste |
| --- | --- | --- |
| As at one step | 2.56, 2.74 | 1.5, 1.9% |
| Never fewer streams | 2.68, 2.60 | 1.7, 1.4% |
| The same, and a window half as large again | 3.13, 2.53 | 8.5, 1.0% |
| **The same, and three quarters of the window** | 2.42, 2.37 | 0.4, 0.1% |
| 32 streams | 2.47, 2.64 | 2.1, 4.9% |

Holding back far donors until the near ones are measured was meant to cure the waste on `mixed`. Two of three
joins then took 0.58 s, and it was dropped.

## Room in a crowd

A part held its whole size in a pool until its last block was sent, so the joiners with the fastest links waited
longest for their large parts. Now a part takes any free blocks, and each is free again once it is sent.
[What limits the join today](slow-joins.md#what-still-limits-it) is elsewhere.
