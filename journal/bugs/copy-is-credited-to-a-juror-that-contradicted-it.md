# A right copy is overwritten, because it is credited to a juror that contradicted it

Subject: States. Rank 2. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200003814.

**How it showed.** In a streaming pair, the leader flipped a bit inside `apply` and evicted the other, which was cut off. A joiner had the right state, for which the evicted member had vouched. The next audit had it repaired from the leader.

**Cause.** A joiner listed every juror that it had asked as a witness, even one that had given another root. And when it learned that the group had one juror, it took that one for its donor.
A copy that differs from its donor's seal must have copied a flipped bit, so the rule gave it up without a vote.

**Fix.** A juror that contradicts any part is no witness, and the donor is always one of the witnesses. The joiner now counts against the juror. If nobody seconds it, it stops and keeps its state.

**Test.** `tests/lab/simulator/test_vouchers.py`
