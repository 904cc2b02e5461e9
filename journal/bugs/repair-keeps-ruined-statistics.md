# A repair keeps the statistics that the flipped weight has ruined

Subject: States. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** Under `Replica`, a weight's top exponent bit flipped, and the next forward pass added about 1e35 to a running mean. The weight was repaired. A checkpoint that the worker saved 40 steps later still had a mean of 1e33.

**Cause.** Seeded values were put back only if they were NaN or infinite, and a repair left them alone.

**Fix.** A `commit` that finds the state wrong puts the worker's float buffers back to what they were at the commit before. Every step is audited, so only the forward passes in between ran on the damage.
Taking the donor's buffers would have overwritten those that are the worker's own. Buffers that `after_step` writes still come from the donor. It costs a second copy of the seeded state.

**Test.** `tests/torch/state/test_ruined_statistics.py`
