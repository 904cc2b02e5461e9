# A flip in a sum that passes for rounding is applied by every worker

Subject: States. Rank 2. Open.

**Found by** a model's reading of [the sums' checksums](small-flip-in-a-sum-is-applied.md), whose entry admits it and gives the sizes.

**How it shows.** A change to a float32 sum in stripes that is under the checksum's slack is applied. So is a flip before the sidecar first reads a gradient, or inside a quantized addition.

**Cause.** Only one machine does that arithmetic. Doing it twice has not been tried.

**Test.** A case of `tests/group/test_flipped_sums.py::test_a_sum_that_its_gradients_cannot_have_given_is_left_out`.
