# What the fixes since 22d16f27 cost the real job

`python -m benchmarks.real --billions 0.85 --links scenarios/dense.json --hosts tuned` ran three times for each commit, in turn, on an idle
machine of 32 cores.

| | 22d16f27 | 04981d7d |
| --- | --- | --- |
| `join`, s | 1.71, 1.69, 1.66 | 1.67, 1.68, 1.69 |
| a step with nobody joining, ms | 425, 422, 423 | 426, 421, 420 |
| training lost by the worst donor, s | 0.05, 0.01, 0.04 | 0.06, 0.00, 0.02 |
| from `join`'s return until its work counts, s | 1.43, 1.46, 1.43 | 1.28, 1.46, 1.48 |
| peak memory above state and model, % | 18 | 18 |

No difference is larger than that between runs. A sync overlaps the steps, so this does not show the crossing that a sum now takes more.
A series at fabf0d77 met a starved host, and is left out: 22d16f27 joined in 3.3 to 3.5 s there, and the fixed code in 1.8 to 4.0.
A state that is not streaming's [pays for three hashes a step](bugs/large-states-wrong-gradients-count.md).

`python -m benchmarks.real --billions 6.7` ran in the same way, on loopback.

| | 22d16f27 | 6bd480bd |
| --- | --- | --- |
| `join`, s | 2.92, 2.55, 2.85 | 2.84, 2.47, 2.57 |
| a step with nobody joining, ms | 439, 441, 431 | 433, 430, 431 |
| training lost by the worst donor, s | 0.52, 0.42, 0.52 | 0.59, 0.48, 0.49 |
| from `join`'s return until its work counts, s | 0.81, 0.78, 0.77 | 0.94, 0.70, 1.07 |

The job of 0.85B ran again in the same way, once sums were added twice and seals kept their blocks' hashes.

| | 22d16f27 | 97d57cec |
| --- | --- | --- |
| `join`, s | 1.72, 1.71, 1.69 | 1.71, 1.70, 1.67 |
| a step with nobody joining, ms | 427, 421, 426 | 422, 422, 424 |
| training lost by the worst donor, s | 0.03, -0.02, -0.01 | 0.00, 0.09, 0.02 |
| from `join`'s return until its work counts, s | 1.29, 1.40, 1.45 | 1.41, 1.44, 1.49 |

Both jobs and the joins of 300 MB (seed 73401) ran in the same way at 7bb7035b. The release differs from it by one undone fix for disputed standbys.

| | 22d16f27 | 7bb7035b |
| --- | --- | --- |
| 0.85B: `join`, s | 1.71, 1.68, 1.68 | 1.71, 1.69, 1.70 |
| 0.85B: a step, ms | 422, 419, 421 | 415, 417, 422 |
| 0.85B: training lost, s | 0.01, -0.02, 0.04 | 0.05, 0.04, 0.05 |
| 6.7B: `join`, s | 2.99, 2.67, 2.91 | 2.70, 2.76, 2.72 |
| 6.7B: a step, ms | 443, 430, 432 | 430, 440, 433 |
| 6.7B: training lost, s | 0.37, 0.45, 0.58 | 0.48, 0.60, 0.58 |

[A join of 300 MB](../docs/benchmarks.md#joins-of-300-mb) has become a fifth slower, and the cause is not traced. The three together took about a tenth more processor time. A 16-bit model was not timed.

## A join over narrow uplinks

A join of 480 MB over three uplinks of 40 Mbit/s seemed to have become dearer: it cost the group 2.2 to 3.9 s in four runs at 5722e5bd, and nothing at 22d16f27.
But the usual step was timed 8 s into the run, when 22d16f27 still hashed every step in full. Its later steps were quicker, which hid the loss. Timed after 30 s, it lost 2.1 and 2.5 s.
Each step of that long pull takes about 30 ms more there, and 30 to 55 ms more now. All runs were on four busy cores. Slow links are outside promise 5.
