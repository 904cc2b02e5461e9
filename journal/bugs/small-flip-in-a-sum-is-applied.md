# A bit that flipped in a sum, and stayed within the bound, was applied by every member

Subject: Group. Rank 2. Fixed.

**Found by** a reading of [the bound on sums](flipped-bit-in-owner-ruins-all.md), by a model. All states change alike, so no audit sees it.

**Fix.** Each member reports one checksum for what it put into the sum and took out of it, and the leader takes out the total. If they do
not cancel, the step is taken with no gradient, as for an impossible total.

- For float32, the checksum is the sum of the values with fixed random signs. The slack is eight times the worst rounding error's norm.
- Quantized rows are rounded too coarsely for that. Each stripe is hashed where it is made and where it is used, which is exact.

**What lost.** Without signs, rounding errors of constant gradients add up, and the slack would grow with the length instead of its root.
A linear checksum of quantized rows needs each owner's rounding residue, which costs more than the hashes and shows no more.

**Cost.** One pass over each float32 gradient and over the leader's total, at 10 GB/s on one core. A quantized sum makes two to four passes
at 31 GB/s. A leader no longer proposes before it has every contributor's checksum.

**What remains.** A float32 change under 5e-7 × (members + 3) × the sum of the weighted gradients' norms passes for rounding. With five
members and a million values that is 0.4% of a typical value, and with 160 and 100 million it is 80%, or more where gradients cancel. That is
[a limit](slight-flip-in-a-sum-is-applied.md). A flip in a waiting gradient, or inside a quantized addition, [is found too](flip-beside-a-sums-checksums-is-applied.md).

**Test.** `tests/group/test_flipped_sums.py`
