# What the fixes since 87b1b0e9 cost a join

**Problem.** The fixes of the known losses added checks to every join and step, a pre-vote, and a new 4-bit code. Three refactorings moved the code that a join runs through. None was meant to change a time.

**Method.** 87b1b0e9 and 0f2c336e ran in turn, three times each, on 32 AMD EPYC cores (Zen 3) that ran nothing else. The processors waited for their host for under 5% of their time. The scenario's seed was new.

```sh
python -m benchmarks.real --billions 0.85 --links scenarios/dense.json --hosts tuned
swarmfill lab generate --churn=0.8 --seed 73977 > generated.json
python benchmarks/join/joins.py --hosts tuned generated.json
```

| | 87b1b0e9 | 0f2c336e |
| --- | --- | --- |
| 0.85B: `join`, s | 1.68, 1.68, 1.72 | 1.72, 1.68, 1.69 |
| ... plain TCP, s | 2.09, 2.10, 2.10 | 2.09, 2.09, 2.10 |
| ... a step, ms | 425, 423, 418 | 421, 419, 421 |
| ... training lost, ms | 32, 72, 15 | 38, 10, 48 |
| ... from `join`'s return until its work counts, s | 1.55, 1.41, 1.46 | 1.43, 1.28, 1.44 |
| 300 MB: median, ms | 470, 430, 475 | 433, 433, 426 |
| ... p95, ms | 502, 698, 667 | 546, 556, 486 |
| ... most training lost to a join, ms | 39, 52, 97 | **112, 95, 106** |

**Result.** Joins and steps take as long as before. The worst of ten small joins may cost the group about 50 ms more. The ranges just overlap. The changes were timed only together.

**The worst join's cost, traced.** A step waits if it becomes ready while a record that admits or removes a member is being voted on. In the simulator, 12 members in four regions
had a join, a leave or both at 24 moments of a step. Most moments cost nothing, and the two versions lost the same at almost every one.

| ms lost: mean; worst | 87b1b0e9 | 8730b53f |
| --- | --- | --- |
| a member leaves | 4; 51 | 4; 50 |
| a join and a leave together | 8; 80 | 7; 80 |

So the protocol has not become dearer. The scenario starts its joins at fixed times, and whether one of its ten meets a step depends on how long that join takes, to within about 50 ms.
