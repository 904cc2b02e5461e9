# Rolling, or one pinned step

## The problem

The [rolling join](rolling-join.md) is a second protocol, with a planner, a pool and a check of its own. Its first
comparison was with equal stripes and a replay that waited for the last byte, which is a weak opponent. If one
pinned step could do as well with those two faults mended, the second protocol could go.

## The rival

It is in a799e13 (`worker/pinned.py`), and the next commit removes it. It adds about 190 lines to the pull at one step:

- **Stripes are sized by rate**, so that they end together as far as the budgets allow. Each runs on into the next
  for as far as its slot has room, and the planner moves blocks within that overlap.
- **Each part is replayed as it lands**, with the rate and counters of the steps that it missed, and is then rolled
  forward with the others. The whole state is checked against a member before admission, as usual.

We gave it what a real one would not have. It reads the true rates and round trips from the scenario, and its donors
get 3 to 10 s to map their slots before the first join. It rewinds only plain values, and refuses common arrays.
It passed the history checker in every run below, and in `donor-is-corrupt`, `donor-dies`,
`donor-has-corrupt-part` and `joiners-overlap`.

## The numbers

```sh
python benchmarks/rival.py rolling --eighth 0.1 --crowd 0.1      # both at a799e13
python benchmarks/rival.py pinned --eighth 0.1 0.25 1 --death 0.1 0.25 --crowd 0.1 1
```

The two ran alternately on top of 313e1d2, three times each, on 32 idle cores of a Zen 3. A heading says how much
of the state each donor may spare. Rolling ran only with the least, and takes no more than an eighth anyway.

| `eighth`: 3 GB, bounds 1.6 to 1.8 s | rolling, a tenth | pinned, a tenth | pinned, a quarter | pinned, all |
| --- | --- | --- | --- | --- |
| first join, s | **2.45, 2.48, 2.43** | 8.73, 7.99, 7.57 | 6.33, 5.30, 6.36 | 3.50, 3.05, 3.39 |
| second | **2.42, 2.34, 2.58** | 6.22, 7.17, 6.52 | 3.99, 4.48, 5.04 | 3.01, 3.11, 3.17 |
| third | **2.30, 2.14, 2.15** | 5.33, 5.70, 5.48 | 3.43, 4.56, 4.06 | 2.88, 2.71, 3.24 |
| the first, whose best donor dies at 30% | **3.16, 3.33, 3.39** | over 12 each | over 8.4 each | 3.91, 3.88, 3.93 |
| ... given 20 s, one run | | refused | 13.8 | |
| a donor's pause, ms | 3, 5, 4 | 0 | 0 | 0 |
| longest step, ms | 958 to 1,009 | 713 to 750 | 816 to 1,064 | 974 to 1,113 |
| peak memory, GB | **3.66** | 3.73 | 4.14 | 6.38 |
| worst waste | 2.2% | 0 | 0 | 0.4% |

| `crowd`: twelve of 1.2 GB, bound 7.7 s | rolling, a tenth | pinned, a tenth | pinned, all |
| --- | --- | --- | --- |
| median join, s | 11.0, 10.1, 10.9 | 15.4, 17.9, 18.6 | 10.8, 10.1, 11.4 |
| quickest | 9.0, 8.5, 9.2 | 11.2, 13.7, 11.8 | 9.1, 8.9, 9.5 |
| slowest | **14.8, 14.0, 15.7** | over 29, 23.6, 24.2 | 3, 2 and 2 not in after 13 to 16 s |
| ... given longer, one run | | | 18.2, with a median of 11.0 |
| a donor's pause, ms | 12, 9, 2 | 21, 0, 0 | 0, 0, 18 |
| longest step, ms | 1,962 to 2,279 | 1,237 to 1,419 | **936 to 1,248** |
| peak memory, GB | **1.64** | 1.66 | 2.69 |
| worst waste | 5.9% | 0.6% | 0.6% |

No join that got in had a retry. The lab marked rolling's three crowds as limited by the machine, and none of the
rival's. The runs that were given longer came later, and the refused one on a busy Zen 5. Two more of each of
the others were spoiled by the host's other tenants, with steps of 2 to 18 s: the death took 18.4 s and over 20,
and no joiner of the crowd got in.

## Why it loses

- **Rates cannot size what the budgets have sized already.** Ten tenths leave no choice, so the slowest link carries
  a tenth. With a quarter, the link that could carry 43% of the first join may hold 25%. A rolling donor uses the
  same pool many times over, so its share is as large as its link.
- **A death takes bytes with it that few others hold.** With a quarter, they come over whichever link overlaps that
  stripe. With a tenth, the nine who are left cannot cover any step.
- **A joiner that misses a crowd's step waits for a second turn.** That is the tail, with any budget.
- **One step has to be agreed first.** On another draw of `eighth` the pin took 0.3 to 0.5 s in most joins, and
  rolling's first answer under 0.1 s. We did not find where the rest of the gap goes when memory is plentiful.

We expected replay to be the rival's trouble. It was not: from the last byte to admission took 0.1 to 0.3 s, as in a
rolling join. On the crowd, though, replay part by part saves only the 0.2 to 0.7 s that a whole replay takes.

## The choice

Rolling stays. It is quicker with a tenth to spare than the rival is with a whole copy, except in the middle of a
crowd, where they tie. At 24 GB on a machine of 32 GiB there is no whole copy to be had.

The rival does better in two ways. It wastes less, since any block can come from any donor that holds it. And in a
crowd it leaves the machine more time and the group shorter steps.

Stripes by rate and replay part by part are gone. Equal stripes stay, because an opaque `apply`, a checkpoint and the
transfer layer cannot roll, and must still work under a budget.
