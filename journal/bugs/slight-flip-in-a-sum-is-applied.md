# A flip in a float32 sum that passes for rounding is applied by every worker

Subject: States. Rank 2. Open.

**Found by** a model's reading of [the sums' checksums](small-flip-in-a-sum-is-applied.md), whose entry gives the sizes.

**How it shows.** A change to one value of a float32 sum that is under the checksum's slack is applied. [Quantized sums and waiting gradients](flip-beside-a-sums-checksums-is-applied.md) are checked exactly.

**Cause.** Terms are added as they arrive, and are then gone. Another order gives other last bits, so no check of the total alone can tell a slight flip from a right result.

**Tried.** Float32 stripes were given the path of quantized ones, by setting `SumJob.in_place` to false. It keeps every term, adds twice and compares hashes. Six members in one process summed 64 MB on four busy cores, twice each way.

| | CPU for each member and sum | the most memory for kept terms |
| --- | --- | --- |
| Added as they arrive | 234 and 214 ms | 0 |
| Kept, and added twice | 273 and 301 ms | 107 and 103 MB |

It was not kept, because of the memory. An owner keeps a term for each member that feeds it. Where one member owns every stripe, as when the others are behind a NAT, that is a whole gradient for each of them. By arithmetic, 15 such members with 4 GB each would need 60 GB there, and that job runs today.

A flip in the program's own memory, before it calls `commit`, has the same effect. It cannot be told from a gradient of other data.

**Left to try.** Keep the terms and add twice wherever they fit in memory, or add each arriving term to two totals.

**Test.** A case of `tests/group/test_flipped_sums.py::test_a_sum_that_its_gradients_cannot_have_given_is_left_out`.
