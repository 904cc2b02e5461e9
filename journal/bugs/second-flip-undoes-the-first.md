# A founder whose bit flips twice gives up its right copy

Subject: States. Rank 2. Fixed.

**Found by** the simulator: `swarmfill lab simulate --seed 770004623 --trace` at fc6afb1 says "w1 gives up a right copy on w2's word".
A bit of the lone founder flips at 1.83 s, and w2 copies that state. At 2.34 s the same bit flips back, and w3 copies the right state.
The audit of step 2 goes to w2's state.

**Cause.** At that audit w1 and w3 have one root, and w2 has another. Both copies are of this very step, so [the first root](../first-root.md) wins, and that is w2's.
The first guess was the only juror's early root, but it gives none here.

**No vote could tell.** Two stories were staged in the simulator. In each a worker copies the lone founder, a bit of the founder flips, and a second worker copies it.
In one the same bit had flipped before the first copy. Unlike the seed's, these copies were a step old at the audit. The audit was shown the same pattern of roots and the same lineages in both, and gave the same verdict.
It was right in one and wrong in the other.

**Fix.** The founder's seal is older than either copy ([logged roots](../logged-roots.md)), so the copy that differs from it has no vote.

**Test.** `tests/lab/simulator/test_self_check.py::test_a_founder_that_flips_twice_keeps_a_right_copy`
