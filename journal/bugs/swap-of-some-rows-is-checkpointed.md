# `pull` saved weights of no step while a loop had swapped some rows

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of this journal's remarks, by a model.

**How it showed.** Every worker zeroed a quarter of one layer through `.data` for an evaluation, and put it back before its commit. A checkpoint that was pulled meanwhile held the zeros, and three workers vouched for it.

**Cause.** A donor looked for a swap in 64 bytes of each parameter.

**Fix.** The adapter hashes all trained parameters in host memory as it publishes a step. While the program is running, a donor gives the root of the whole state only if that hash is the same before and after. Otherwise it waits until the step ends. The samples still guard the copies, and a copy that they miss fails the root and is fetched again.

A change that is still there inside `commit` is no swap, and the donor shows it as before. Otherwise `recover` would wait for ever on a survivor with a flipped bit.

The root that the worker takes after `apply` was the first choice, but only a state that hashed in 1% of a step had one. [It is used now](swap-of-some-frozen-rows-is-not-seen.md).

**Cost.** One hash of the trained parameters in each step of `Replica` on a CPU, which reads a third of the bytes that Adam's step does. The DiLoCos do not serve their live weights, and pay nothing.

**Tests.** `tests/torch/state/test_swaps.py`
