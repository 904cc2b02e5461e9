# Fifteen seconds without threads end every member

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model, with a limit on each worker's threads.

**Cause.** The sidecar started a thread every 10 s, and ended if it could not. Other places did the same for descriptors and memory.

**Fix.** [A shortage is treated as a pause](../shortages.md).

**Test.** `tests/worker/test_shortage.py::test_a_shortage_on_every_member_costs_only_time`
