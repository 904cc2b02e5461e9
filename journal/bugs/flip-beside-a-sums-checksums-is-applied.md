# A flip in a waiting gradient, or inside a quantized addition, was applied by every worker

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of [the sums' checksums](small-flip-in-a-sum-is-applied.md), whose entry admitted it.

**Cause.** A gradient's checksum was taken only when its sum began, which can be seconds after `commit`. A quantized stripe was hashed after the one addition that made it.

**Fix.** `commit` hashes the gradient, and the sidecar compares that after it has taken the checksum. An owner adds each quantized stripe a second time, on another thread while the first result travels, and enters the second one's hash. Either flip now unbalances the checksums, so the step is taken with no gradient.
Float32 additions have [a limit of their own](slight-flip-in-a-sum-is-applied.md).

**Cost.** Two more passes over each gradient at 11 GB/s, one of them inside `commit`. The second addition takes one core a second for 1.4 to 1.7 GB of terms. For an offer of 37 MB that comes to about 35 ms of CPU for each member and sync.

**Tests.** In `tests/group/test_flipped_sums.py`, `test_the_lowest_bit_of_a_gradient_that_waits_for_its_sum_is_found` and a case of `test_the_lowest_bit_of_a_quantized_sum_is_found`.
