# The same bits on different machines

Replay and audits need every worker's optimizer step to give the same bytes. The core notices when it
does not, but only after a pull and a replay, and a joiner that replays nothing is admitted and drifts
until an audit. The aim was to refuse at the start, and to offer a step that never has to be refused.

## What differs

Ten clipped steps on fp32 and bf16 matrices (`tests/torch/machine.py`), against AVX-512 on one thread.
AMD EPYC, PyTorch 2.13. "Refused" is what the probe said beforehand.

| machine | portable AdamW, SGD, Muon | stock AdamW, plain and fused | stock SGD | stock Muon |
| --- | --- | --- | --- | --- |
| AVX2 kernels, 1 thread | same | same | same | same |
| AVX-512 or AVX2, 3 or 8 threads | same | same | same, refused | same, refused |
| scalar kernels, 1, 3 or 8 threads | same | differs, refused | differs, refused | differs, refused |
| oneDNN held to AVX2 | same | same | same | differs, refused |

Nothing differed without being refused. The needless refusals come from the probe's own odd-sized
matrix, which is large enough to be split between threads, unlike the test's bf16 one. A real model has
such matrices, so it stays.

Two guesses were wrong:

- That a square root is a square root. `torch.sqrt` on this CPU disagreed with the correctly rounded one
  in 679,630 of 4,000,000 values; the build uses MKL for it. The portable step calls numpy's.
- That Python's `math.cos` could be ignored. With glibc's FMA variants turned off by `GLIBC_TUNABLES`,
  a digest of `cos`, `exp` and `pow` over 4,096 points changed. A rate is replicated state, so a job with
  a scheduler compares that digest too, even if its scheduler is linear.

## Options for the default

| option | verdict |
| --- | --- |
| Compare CPU flags, versions and thread counts | Refuses AVX2 beside AVX-512, which agree, and misses what it does not list. |
| Swap the user's optimizer for a portable one | Changes their training unasked, and cannot cover their own classes. |
| Send the stepped weights instead of the gradient | The optimizer's state would still drift. |
| Run a copy of their optimizer on fixed inputs | Chosen. It measures the thing itself. |

The probe runs on construction, so a join only compares digests. The founder's settings travel with its
digest, and a joiner whose own differ runs the probe again with the group's, since those are what it is
about to load. The rate is fixed in the probe, because a warm-up starts at 0. It is a sample: shapes
over 2 million values are not tried, nor is `after_step`. A parameter whose strides differ from the
group's is tried in both, whatever its size ([placement.md](placement.md)).

Clipping is never PyTorch's. Its norm is a threaded sum, so it would have made every job with
`clip_norm` depend on the thread count.

## What the portable step costs

`python benchmarks/adapter/torch_step.py`: 42 million parameters, 8 threads, median of five.

| ms | stock | portable |
| --- | --- | --- |
| AdamW | 92 (fused: 15) | 60 |
| SGD with momentum | 15 | 22 |
| Muon | 628 | 5,411 |
| 2-norm | 11 | 6 |

AdamW beats the stock default although it makes more passes; it works on pieces that stay in cache and
makes no full-size temporaries. Muon rounds its factors to about 20 bits and multiplies in float64, where
every partial sum is exact, so any BLAS in any order agrees. That competes with bf16 hardware, and loses
ninefold. Neither Arm nor a GPU was at hand, so the claim rests on IEEE 754 there, and on the probe.
