# What the fixes since 22d16f27 cost the real job

`python -m benchmarks.real --billions 0.85 --links scenarios/dense.json --hosts tuned` ran three times for each commit, in turn, on an idle
machine of 32 cores.

| | 22d16f27 | b4431a84 |
| --- | --- | --- |
| `join`, s | 1.67, 1.71, 1.67 | 1.67, 1.79, 1.69 |
| a step with nobody joining, ms | 425, 424, 423 | 421, 418, 423 |
| training lost by the worst donor, s | 0.01, 0.05, 0.01 | 0.01, 0.07, 0.04 |
| from `join`'s return until its work counts, s | 1.48, 1.40, 1.49 | 1.52, 1.27, 1.47 |
| peak memory above state and model, % | 18 | 18 |

No difference is larger than that between runs. A sync overlaps the steps, so this does not show the crossing that a sum now takes more.
The 6.7B model, the join of 300 MB and `Replica`'s step, which now hashes its weights, have yet to be timed.
