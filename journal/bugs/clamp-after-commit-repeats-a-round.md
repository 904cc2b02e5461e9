# A clamp after the last commit makes a second `found` repeat a round

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. 028297a repeats samples there too.

**How it shows.** A lone worker clamps a parameter through `.data` after each commit, leaves in mid-round, and founds again. 16 samples count twice under DiLoCo, and 4 to 22 for each part under streaming.
By the code, such a program also misses the syncs that came after its last commit.

**Cause.** Weights were the worker's own only if [their checksum](founding-again-drops-the-last-sync.md) was that of its last commit.

**Why it stayed.** Versions did not see this write, and so passed it. They also [repeated a round after an evaluation](evaluation-before-founding-again-repeats-samples.md), so the checksum was not undone.

**Tried, and not kept.** Weights were taken for the worker's own if most tensors matched. A lone worker with 240 samples and five tensors founded again after 28 steps. The table has the most samples that any tensor counted twice, and lost.

| between the runs, the program | DiLoCo before | with the change | streaming before | with the change |
| --- | --- | --- | --- | --- |
| has clamped one tensor | 16, 0 | 0, 0 | 36, 0 | 0, 0 |
| has touched every tensor | 16, 0 | 16, 0 | 36, 0 | 36, 0 |
| puts two tensors back as they were 8 steps before | 16, 0 | 0, 16 | 26, 10 | 0, 16 |

So it mends only a clamp of few tensors, and turns a repeat into a loss for a program that replaces some.

**Fix.** The same bytes now have one meaning. The checksum is taken once, when the worker leaves, so any write inside the `with` block counts as
training. With a sampler, a second `found` refuses weights that are neither those nor the group's while steps are unsent. No `commit` reads the whole model any more.

**Test.** `tests/torch/schemes/test_streaming_sampler.py::test_a_clamp_after_the_last_commit_repeats_no_sample_after_a_second_found`.
