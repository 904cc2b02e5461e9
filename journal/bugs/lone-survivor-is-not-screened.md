# A worker that was left alone was its own median

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Two of three workers left. One step of the third at 50,000 times the rate went into the synced weights, with no warning.

**Cause.** A trusted worker votes with its own offer, and there was no other vote.

**Fix.** With a sampler, such a worker's offer is compared with the last rounds' medians. If it is outsized, the worker drops it, resets its optimizer and trains on those batches again. If it is as large then, it counts.
The worker is not marked as held, since a rare sample or a new rate would then stop it for good. Without a sampler, [its next offer confirms it](lone-trainer-without-a-sampler-is-not-screened.md).

**Cost.** A rare sample or a new rate costs such a worker up to a round. The rule [now covers a newcomer too](lone-newcomer-is-its-own-median.md).

**Test.** `tests/torch/schemes/test_rates.py::test_a_worker_that_is_left_alone_confirms_its_own_outsized_offer`
