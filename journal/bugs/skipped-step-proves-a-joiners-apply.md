# A step in which the optimizer does not run counts as proof of a joiner's `apply`

Subject: Group. Rank 3. Fixed.

**Found by** a test of joiners that the hardware probe cannot see, by a model.

**How it showed.** Two joiners whose optimizer gives other bits joined a lone founder that skipped every fifth step. On overloaded cores, the founder stopped with "none has a majority" in 3 of 10 runs. In the run that
was read, it wrote a rescue file, so nothing was lost.

**Cause.** Each tie came just after a skipped step: at steps 26, 31 and 41. By reading, a joiner that matches the root of such a step counts as proven, and then has as much say as the founder.

**Fix.** A match is proof only after an update that had contributors, and that `apply` did not report as skipped. Until then an audited copy needs no further audits, so DiLoCo's roll calls cost no hashing.

At first that cost newcomers their say altogether while every step was empty, and two of 12,500 fresh seeds failed. A newcomer that has matched on an empty update now keeps its say until it applies another kind. The judge counts proof in the same way.

**Test.** `tests/torch/test_skipped_step.py`
