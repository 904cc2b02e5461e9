# A worker that started during an outage gave up sound samples

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** One of two file servers was away for 20 s. Two joiners gave up 712 sound samples, and a restored job 1,858.

**Cause.** A worker that had yet to load a batch never waited, and then took the share that had failed for the usual one.

**Fix.** [A worker's reads are pooled into one test](../outage-test.md). A newcomer goes by the run's count of skipped samples, and a share over a tenth is believed only after a whole wait.

**Cost.** Data of which over a tenth is unreadable stops each worker once for five minutes.

**Test.** `tests/torch/data/test_outages.py::test_a_worker_that_starts_in_an_outage_waits`
