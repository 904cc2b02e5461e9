# Joiners that had copied a flipped bit were stopped, and not repaired

Subject: States. Rank 3. Fixed.

**Found by** the simulator's seeds 2200010979 and 2200016650, at 9819179c.

**How it showed.** In the first, two joiners ended with `NotReproducible`, although four right copies were alive.

**Cause.** Both copied a step on the word of the only proven member, whose bit had just flipped. That member was outvoted at the same step, and was repaired before they had replayed. They passed over that audit result, since their copies were not yet verified. At the next audit they agreed with each other and differed from their donor, and so passed for another program.

**Fix.** While a worker replays, it compares its copy with any audit result that outvotes its only witness. If they differ it pulls again, and its `apply` is not blamed.

**Cost.** One hash, in that case only.

**Test.** `tests/lab/simulator/test_outvoted_donor.py`
