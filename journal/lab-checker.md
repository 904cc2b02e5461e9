# Checking a run without trusting it, or slowing it

The checker has to know the right state at every step, for states of up to 24 GB, on a machine that may
not have the memory for one. The trainers have to hash their whole arrays without changing the times
that the lab exists to measure. The synthetic workload was designed backwards from those two needs.

## A step that can be recomputed

| option | why not |
| --- | --- |
| Compare the workers with each other | Misses anything that all of them get wrong, such as a gradient counted twice or a founder's state damaged by the first freeze. |
| Replay every step on a copy of the state | Needs the state's memory, and for a dense state one pass for each step. |
| Add an amount taken from the update | One pass reaches any step, but addition commutes: two updates applied in the wrong order give the right bytes. |
| **Map the low 16 bits by `a x + b`** | Chosen. |

Affine maps compose into one, so any step is a single pass from step 0, one chunk at a time. They do not
commute. With `a` and `b` odd, the map is a bijection with no fixed point, so every touched word changes
and a flipped bit is never healed by chance. The sign, the exponent and seven bits of mantissa stay, so
the values remain normal, and as compressible as real ones, however long the run is.

Gradients are windows on one table of whole numbers below 1,024, so that float32 sums are exact in any
order. The table has a prime period, which makes recomputing a 100 MB mean cost one period for each
contributor. A gradient depends on the host's name and not on its incarnation, so that a step can be
recomputed when a dead machine took its history with it. Who offered what is checked separately.

## Hashing beside the measurement

One thread hashes 300 MB in 50 ms and 6 GB in 880 ms. Inline, the second would add two steps to
`contribute_ms` and to `max_step_ms`. So the digest has two parts. The *probes*, the words that a sparse
step touches, are hashed on every step, which is nearly free since the step has just gathered them. The
*rest* is hashed with the probes zeroed, so it can run in the background across later steps. It also
means that the checker hashes the rest once for a whole sparse run, and that hosts can take turns.
A dense step changes the rest, so there `apply` waits for the hash, which has had a whole step's time.

| ms, on 32 cores | 300 MB | 6 GB |
| --- | --- | --- |
| drawing the state (4 and 8 threads) | 510 | 3,200 to 4,800 |
| a sparse step, with its hash | 4 | 21 |
| a dense step | 27 | 277 |
| recomputing 20 steps, sparse (dense) | 145 (290) | 2,100 (5,000) |

The first version used 1 MB chunks, to stay in cache. That was the wrong worry: a call on 1 MB takes
30 µs, and eight threads making such calls took 300 to 470 µs for each, no faster in total than one.
They spent their time handing over the interpreter lock. With 4 MB chunks a dense 6 GB step went from
567 to 277 ms.

## The last step

All members must hash the same step. Announcing a step ahead of time fails when steps take minutes, take
a millisecond, or have stopped for want of a majority. Instead the lab holds every trainer where it is,
takes the furthest step, and lets the others come up to it. The hash runs on the thread that takes
orders, so it works while the training thread is blocked inside `commit`.

## Not crying wolf

Promises 3 and 5 assume healthy links, and a checker that ignores that is soon ignored itself. Both are
judged only where the scenario plainly met the assumption (`checker/conditions.py`). The cost is that a
slow join during a fault is no violation; `benchmarks/group/faults.py` holds those to their own targets.

One figure is still the library's: how long a freeze blocked the trainer. From outside, that wait cannot
be told from waiting for the group. `max_step_ms` is the trainer's own, and bounds it.

The checker did cry wolf once. With one of two members corrupted, both stop with `NotReproducible`, and
that was counted as a crash. No side is known to be right there, so a stop is now excused once half the
members were corrupted. Two of the lab's own checks were wrong too: one assumed that a cut-off member is
stale after two seconds, which is false on a starved machine, and one scenario ended before its links
could have delivered the state. The fault tests now run until the group has settled, not for a set time.

## Saying what was not judged

Those exemptions were silent, and the summary said "No promise was broken" over donor pauses of 1.6 to
3.8 s on a starved machine. Judging such runs anyway would cry wolf again, and failing them would make the
exit status depend on the machine. So each judge now yields either a violation or the figure that it passed
over, and the report keeps the worst for each reason. A join that was in time without healthy links is not
listed, since it kept the promise regardless. Under a starved machine even short times are, because slow
steps also mean fewer freezes and replays.

## Flawed workers

The first faults all came from outside, and every worker ran the same right program, so the lab could not
find a newcomer that outvotes the members or a NaN that is averaged in. The trainer now notes on each offer
what the lab knows to be wrong with it, and the checker looks for that offer among the contributors.
Deriving the gradient from the state would be more lifelike, but then no update could be recomputed from the
seed. Nothing had checked that a member which falls out comes back, either. A pair only fails to repair if
the laggard wakes after the kept updates are gone and before it is dropped, which no fixed time hits on every
machine, so a pause can end after a number of steps. All six such scenarios break a promise on 5155921.

## What the fault scenarios found

Faults from outside showed no wrong state and no second history. What they found was slowness and refusals:

| scenario, at 300 MB | first run | after the fixes |
| --- | --- | --- |
| a donor dies, leaves, vanishes, freezes or slows | 5.2 to 7.0 s, 25 to 32% waste | 3.8 to 4.1 s, under 0.1% |
| a transfer of over 20 steps, with 4 MB updates | 17.5 s | 11.0 s |
| links slower than the updates | never refused; the pull restarted in silence | refused in 8.4 s, with both rates |

The hand-written scenarios were not enough. Random mixes passed for 16 seeds, and began to fail as soon as
they also drew a snapshot budget: members that were repairing a flipped bit never gathered stripes that
covered the state, and healthy donors were dropped for sending bad blocks (fixed in bf7db03).
Vary the settings as well as the faults. One such failure remains: with a budget of a quarter of the
state, pulls that overlap take each other's one slot, and seeds 44 and 45 end with joins unfinished.
