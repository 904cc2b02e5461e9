# A root vouches for a joiner after its witness was outvoted

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model: seed 1200056786.

**How it showed.** A joiner copied the flipped bit of the only juror that it could dial, and waited for a second witness. That juror was outvoted and repaired. When the other jurors left, the joiner's copy passed on the root from before the repair. A later audit would have found it.

**Cause.** The last check of a pull kept every root that it had heard.

**Fix.** It forgets a witness's roots when that witness stops serving.

**Test.** `tests/lab/simulator/test_vouchers.py::test_a_root_counts_for_nothing_once_its_witness_has_withdrawn_that_state`
