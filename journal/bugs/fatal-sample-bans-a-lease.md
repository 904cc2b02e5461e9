# One fatal sample banned a lease of sound batches in a lab with one worker

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It cost 80 and 92 samples in batches of 2, for the rest of the run. With batches of 8 and two preemptions elsewhere, it cost 320.

**Cause.** Suspects were told apart only by spreading them over several workers, and the lab had one. After five deaths, every batch that had been in all five leases was convicted.

**Fix.** Those batches are parked, and then tried one at a time. Only a single sample is ever banned: see [the trials](../trials.md).

The stories then showed that such a run might never end. In a lab's last data no replacement can get old, so every death looked like a spell of short lives and counted for nothing. Sixteen deaths of any kind now park a batch, and it does not wait for its workers to age when they have nothing else to train on.

**Tests.** `tests/data/test_trials.py::test_a_fatal_sample_in_a_lab_with_one_worker_costs_only_itself`, `test_two_fatal_samples_in_one_lease_convict_no_other` and `test_a_fatal_sample_in_a_labs_last_data_costs_a_bounded_number_of_workers`
