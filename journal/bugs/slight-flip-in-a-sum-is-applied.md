# A flip in a float32 sum that passed for rounding was applied by every worker

Subject: States. Rank 2. Fixed.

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

**Fix.** Each addition is done twice and compared, and terms and results are hashed where they are made and where they are used. No term is kept. This replaces the linear checksum and its slack.

**Cost.** The group's protocol is now version 13. The time that this adds to a float32 sum was not measured.

**Test.** `tests/group/test_flipped_sums.py`
