# A `Replica` with a flipped bit slows a pull, or ends a join, while it evaluates

Subject: States. Rank 3. Open.

**Found by** an independent test of [the fix for swaps](swap-of-some-frozen-rows-is-not-seen.md), by a model.

**How it shows.** A bit has flipped in one member's optimizer state, and the trainers evaluate for 20 s. A `pull` from three members takes 9 s, where it took 0.5 s at 784a3c2d. A joiner of a pair raises `JoinRefused` after 10 s, as it did at 22d16f27.

**Cause.** While its program runs, a donor takes any difference from its seal for a swap, and gives no root. Nor does it tell the puller that it is waiting.

**Tried.** Nothing. The donor could compare only the parameters' blocks with the seal's, and could say that it is busy.

**Test.** `tests/known/test_flipped_donor.py`
