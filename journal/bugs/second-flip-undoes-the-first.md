# A founder whose bit flips twice gives up its right copy

Subject: States. Rank 2. Open.

**Found by** the simulator: `swarmfill lab simulate --seed 770004623 --trace` at fc6afb1 says "w1 gives up a right copy on w2's word".
A bit of the lone founder flips at 1.83 s, and w2 copies that state. At 2.34 s the same bit flips back, and w3 copies the right state.
The audit of step 2 goes to w2's state.

**Cause.** The trace shows those states. The rest is inferred: [the rule for a sole juror](only-jurors-flip-at-rest-wins.md) prefers its
earlier root if another worker holds it, and here the earlier root is the wrong one. It takes two flips of one bit within one step.

**Tried.** Nothing. The checker may also be too strict here, since it had already excused w2's copy.

**Test.** `tests/known/test_stories.py::test_a_founder_that_flips_twice_keeps_a_right_copy`
