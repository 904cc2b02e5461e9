# A member that lagged kept its batches while all others idled

Subject: Training. Rank 3. Fixed.

**Found by.** An independent check of clients' records, by a model.

**How it showed.** One streaming worker's link fell to 1 Mbit/s. At the end of the data the others had no batch for 56 to 67 s, and `worker.step` ran to 6,092 in place of 202. 028297a does the same.

**Cause.** Only a worker that said it hung lost its lease to one with no batch. An absent member says nothing.

**Fix.** Each worker times the holders' absences, and names those over 5 s in its header. They then lose their leases as hung ones do.

Counting absent steps lost on paper: idle workers take a step every few milliseconds, so a worker that had just died on a fatal batch would pass it on before its death counted.

**Cost.** The others still idle for 5 s, and their empty steps move `worker.step`.

**Test.** `tests/torch/schemes/test_slow_batches.py::test_a_member_that_has_long_been_absent_loses_its_batches_to_one_that_has_none`
