# After a restore with other `inner_steps`, their multiples lay in mid-round

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Plain DiLoCo was saved at step 30 with rounds of 10, and restored with rounds of 20. A pair that ended at step 100, as the manual advises, had different weights.

**Fix.** The first round is shorter, so that every round ends on a multiple.

**Test.** `tests/torch/schemes/test_diloco.py::test_after_a_restore_with_other_inner_steps_rounds_end_on_their_multiples`.
