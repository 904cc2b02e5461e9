# A stage under Replica never got the batches that a DiLoCo had leased

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A program left a streaming run in mid-epoch, and went on under `Replica` with the same sampler. 800 of 4,800 samples were never handed out,
and none was skipped or owed.

**Cause.** Only a restore and a `Lender` took leases back.

**Fix.** A sampler that deals in lockstep takes them back too. Every scheme drops a half-carried batch's gradient in the values that have had it.

**Cost.** After a streaming stage, `Replica` works out its batch once more in each step.

**Test.** `tests/data/test_new_settings.py::test_a_sampler_that_goes_on_in_lockstep_hands_out_what_was_leased`, and `tests/torch/schemes/test_stages.py`.
