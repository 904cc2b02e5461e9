# A worker's start could hang its whole process for good

Subject: Training. Rank 3. Fixed.

**Found by** a run of the tests, which hung there once.

**Cause.** Each start lists the threads' frames, to learn whether it is in a child of `multiprocessing`. Python 3.11 holds the lock on its list of
threads meanwhile, and may start a collection there. If that frees a `threading.local`, it takes the same lock again, with the interpreter's lock in hand.

**Fix.** The collector is paused for that call.

**Test.** `tests/worker/test_exits.py::test_a_collection_during_a_workers_start_does_not_hang_it`
