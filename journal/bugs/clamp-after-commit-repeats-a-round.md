# A clamp after the last commit makes a second `found` repeat a round

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model. 028297a repeats samples there too.

**How it shows.** A lone worker clamps a parameter through `.data` after each commit, leaves in mid-round, and founds again. 16 samples count twice under DiLoCo, and 4 to 22 for each part under streaming.
By the code, such a program also misses the syncs that came after its last commit.

**Cause.** Weights are the worker's own only if [their checksum](founding-again-drops-the-last-sync.md) is that of its last commit.

**Why it stays.** Versions did not see this write, and so passed it. They also [repeated a round after an evaluation](evaluation-before-founding-again-repeats-samples.md), so the checksum was not undone. Taking weights for its own
if most tensors match was not tried. It would lose the last round's work in any tensor that the program has replaced.

**Test.** `tests/torch/test_streaming_sampler.py::test_a_clamp_after_the_last_commit_repeats_no_sample_after_a_second_found`, which is expected to fail.
