# A worker with the same program was refused when its schedule restarted

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model. It came with afcd018.

**How it showed.** The founders had loaded their inner optimizers at a rate of 3.9e-5, in the trough of a schedule that the loop set. A fresh joiner was refused at the next peak.

**Cause.** The first rate was whatever the optimizer had when the adapter was made, and the present one was compared with the group's of an earlier step.

**Fix.** Rates are [no longer compared](../wrong-rates.md).

**Cost.** [A wrong rate](one-wrong-rate-ruins-streaming.md) counts in full, as at 028297a.

**Test.** `tests/torch/schemes/test_rates.py::test_a_fresh_worker_trains_on_when_a_resumed_schedule_restarts`.
