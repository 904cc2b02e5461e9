# A join from far donors is 20 to 110 ms slower than at 3bb0b7c

Subject: Views. Rank 4. Open.

**Found by** timing what a round of fixes cost.

**How it shows.** The median join of `far.json` took 774 to 797 ms, against 682 to 712.

**Tried.** A copy that never seals was no faster, so the cause is unknown. [The design entry](../cost-of-the-fixes.md) has the runs. The commits between have not been bisected.

**Test.** None, since the gap is smaller than a shared machine's noise, and the simulator and the modelled links give the same times at both commits. `python benchmarks/join/joins.py --brief scenarios/far.json` shows it on an idle machine.
