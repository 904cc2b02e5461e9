# What 88,000 fresh seeds found

Four of 50,000 seeds had failed close together, on late commits, which looked like a regression. It was not: they had four separate causes.
The aim was then 50,000 fresh seeds that pass on one commit. **It was not reached.** A thousand seeds took 45 to 225 s on 16 busy processes, and each fix began the count again.

| code | seeds | failed |
| --- | --- | --- |
| 8c04624 | 14,000 | 5 |
| Three later states, with the fixes so far | 46,000 | 12 |
| Three states just after joiners began to serve each other, and slow members to rest | 16,000 | 14 |
| **b681358, from seed 1200500000** | **12,000** | **1** |

Old faults surfaced at about one in 3,500 seeds, nearly each with a cause of its own. The two new features raised that rate for a short while.
Three failures were the simulator's own false alarms. Each cause has its entry in [bugs](bugs/README.md). These still fail a rare seed:

- [Juniors step while two seniors are silent](bugs/juniors-step-without-two-seniors.md): 1200020239. That entry says how the run now ends, and what the judge excuses.
- [A verdict stops a restarted namesake](bugs/verdict-stops-a-restarted-namesake.md): 1200500363, since fixed.
- [The first joiner from outside a NAT is ranked late](bugs/first-outsider-waits-for-the-marks.md): 1200057781 and 1200060665, since fixed.
- [A joiner whose `apply` is not separable is ranked late](bugs/inseparable-apply-pulls-three-times.md): 1200003138, which now passes.

## What the judge still excuses

Of the 12,000 runs at b681358, at most 739 had a wrong state that the judge let pass, or 6.2%. A run with two reasons counts twice. At 3bb0b7c it was 1,880 of 25,000, or 7.5%.

| reason | runs |
| --- | --- |
| No right copy was alive. | 394 |
| Only one worker had computed the right state. | 228 |
| The second right copy could not be heard in time. | 57 |
| No right copy's `apply` had ever matched. | 54 |
| Two others agreed, and no right juror had served longer. | 6 |

The command was `swarmfill lab simulate --seed 1200500000 --runs 12000 --keep-going`, in batches of 1,000.

## Longer waits

Once [every state was sealed](bugs/large-states-wrong-gradients-count.md), 16 of the 300 seeds from 2200001000 had an excuse. In 5 no right copy was alive, in 10 only one worker had computed the right state, and in 1 the second was not heard in time.
With the waits for a root and for a second witness ten times as long, all 16 kept their excuses. The last is [a joiner's copy of the only proven member's flip](bugs/flip-passes-for-the-programs-change.md).

## Seeds from 2500000000 on

| code | first seed | seeds | failed |
| --- | --- | --- | --- |
| 784a3c2d | 2500000000 | 21,000 | 1 |
| fb584e8a | 2600000000 | 22,000 | 2 |
| 5722e5bd | 2700000000 | 7,000 | 1 |

The four had three causes, and the last was fixed in 397050f0.

## 50,000 seeds on one commit

At 2ccecce9, [four failed](bugs/fresh-seeds-fail.md) of the 50,000 from 28000000. The judge excused at most 2,929, or 5.9%. In the order of the table above, its reasons came up 1,731, 858, 165, 161 and 14 times.

## Excuses in two counts

One count of excuses hid a bug, since it mixed safe stops with [recoveries that took a flipped state unasked](bugs/last-survivor-contradicts-its-seal.md). The command now counts a run as silent if a wrong state was even once trained on, copied or saved with no error and no question. That errs on the high side: a run that stops a step later is silent too, and so is a joiner's copy that its next check rejects.

| code | first seed | seeds | failed | had a wrong state | stopped or asked | went on in silence |
| --- | --- | --- | --- | --- | --- | --- |
| 1c7c635c | 30001000 | 600 | 0 | 225 | 18 | 19 |
| 5e8ff9c0 | 30002000 | 1,500 | 0 | 570 | 48 | 40 |
| 44f5034a | 30005000 | 900 | 0 | 328 | 26 | 12 |
| 8dc1bd07 | 30006000 | 600 | 0 | 220 | 21 | 10 |

So the silent share of the runs with a wrong state fell from 7.4% to 4.0%. Between the second row and the third, [a change outside `apply` stopped passing for the program's](one-rule-for-changes.md), and a checkpoint began to refuse a root that differs from its donor's seal.

The 22 silent runs of the last two rows were sorted by the faults that had been played, and seven were read in their traces. They come from these causes:

- A bit flips inside `apply`, in a worker with no second copy beside it.
- A bit flips in a job that has no seals, as when other weights are swapped in.
- Two newcomers with the same other program outvote, or are copied instead of, a single senior.
- `recover` takes a lone survivor whose wrong `apply` has never been compared with another's. Nothing contradicts it, though `recover` does know that it is unproven.
- The simulator's pull took a stopped run's flipped survivor, which the real `pull` saves aside. A checkpoint now refuses that root unless it names the survivor.
- A joiner copies a flip, and then finds it by its donor's seal.
