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
