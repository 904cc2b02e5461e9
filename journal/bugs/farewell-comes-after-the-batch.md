# The last worker was dealt a fatal batch before the other's farewell arrived

Subject: Training. Rank 1. Fixed.

Found by the project's own test of [that margin](fatal-sample-outlasts-checkpoints.md), which began to fail. A voter that leaves is absent
for some steps before the record that removes it, and a batch whose worker is only absent was dealt again at once.

Such a batch now waits while only one worker is present, until the other is back or gone. A wait of 32 steps was tried first. It failed in 2
of 40 runs on two busy cores.

Cost: at the end of the data, one of a pair waits for the other's batch until that worker is back or dropped.

Test: `tests/data/test_quarantine.py::test_the_last_worker_present_gets_no_batch_of_one_that_may_be_leaving`.
