# Two joiners came to a recovered run with its origin's state from before a flip

Subject: States. Rank 3. Fixed.

**Found by.** The simulator's seed 2100002463, at bfd4259c.

**How it showed.** The judge says "a wrong state won the audit of step 6, though w7 and w8 could have shown which state is right".

**Cause.** A bit flips in the only survivor while the run is stopped, and an operator recovers the run from it, since no other copy is alive. Two joiners then finish their pulls from it with the bytes from before the flip, and are outvoted by the root that the run began from. The donor had frozen and hashed that step for their earlier tries, and their last pulls kept those bytes and that root across the recovery. Neither `join` had returned: both disputed the logged root.

**Tried.** Clearing the donor's copies alone changed nothing, since the joiners already held the old root. A second pull alone got the old root again for one of them.

**Fix.** Both: a worker drops what it has frozen when a run starts from its state, and a joiner whose first copy is not the logged state pulls again before it offers that copy.

**Test.** `tests/lab/simulator/test_past_seeds.py::test_a_pull_that_spans_a_recovery_ends_with_the_chosen_state`. Twelve staged stories did not show the bug, so it is the seed.
