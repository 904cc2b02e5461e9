# A flip inside streaming's outer step won where too few others could outvote it

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of the simulator's silent excuses, in seeds 49000352 and 49000870 at 81ce9419.

**How it showed.** A bit flipped while a lone trainer, or the only proven member, stepped a part. The result was sealed as right, and the run went on from it in silence. A pair stopped.

**Cause.** Only votes checked the result. [Running `apply` twice](only-jurors-flip-wins.md) had been rejected for its side effects, but streaming's arithmetic has none.

**Fix.** [While fewer than two others could outvote it](../proof-by-parts.md), a worker also steps a copy of the part, on the host or on its device. If the two results differ, a third decides before anything is published. If all three differ, it puts the part back and raises `NotReproducible`.

**Cost.** A lone worker, a pair, and a founder in its first round take each outer step twice, and copy the part twice. They need memory for one more part meanwhile. No other worker of a larger group pays.

**What is left.** The decisions in `apply`, such as the screening and the dealing of batches, are made once. A flip in those is [as before](only-jurors-flip-wins.md).

**Tests.** `tests/outer/test_repeating.py`, `tests/device/test_flips.py::test_a_lone_workers_flip_inside_its_outer_step_is_undone`, and `tests/lab/simulator/test_trials.py`.
