# A leaver without a sampler sent weights that it had loaded, or a sync a second time

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** A program loaded earlier weights through `param.data` after its last `commit`, and left. The group's weights fell back towards them. And a worker whose flipped bit was repaired after its last `commit` offered the whole group's last move as its own work, so 48 rows moved twice.

**Cause.** Since 56a9931e a leaver read its model after the program had finished with it. It guessed from the version counters that nothing had written it, and it staged a part before it had merged a repair.

**Fix.** That change is undone. The model is read only inside `commit`.

**Cost.** [A leaver's unsent steps are lost again](leaver-keeps-its-steps.md), if there is no sampler.

**Test.** `tests/torch/schemes/test_parting.py`.
