# A notice went unheard while `batches` waited for the data's storage

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test under load, by a model, 3 times of 3.

**How it showed.** The data set failed at every read, and SIGTERM came. `batches` went on trying for up to 300 s, so nothing was saved.

**Cause.** The loader's wait knew nothing of the notice.

**Fix.** It ends once the notice is overdue, and so does `batches`. The batch is not blamed, and the worker can then only save.

**Cost.** A program that trains on after a notice no longer waits out an outage of over 5 s. A read that hangs is the data set's own
wait, and is not ended.

**Test.** `tests/torch/test_notice.py::test_a_notice_ends_the_wait_for_the_storage`
