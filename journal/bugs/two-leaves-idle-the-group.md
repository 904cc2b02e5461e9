# Two departures left a DiLoCo group without batches for twenty rounds

Subject: Training. Rank 1. Fixed.

**Found by.** An independent test of the PyTorch adapter, by a model.

**How it showed.** Nobody had a batch in 399 steps while the schedule ran on, and 19% of the data met a rate of 0.

**Cause.** The batches that both workers had held waited 32 of the group's steps, which are rounds here. Later epochs'
batches that shared a sample with them were barred, and still counted against each lease.

**Fix.** A lease is drawn until it is full. Under DiLoCo the first two waits count batches. The wait after a third loss
still counts steps, since the verdict needs that much history. Leaves in good order hold nothing back at all.

**Cost.** None.

**Test.** `tests/data/test_quarantine.py::test_batches_that_wait_leave_no_lease_short`
