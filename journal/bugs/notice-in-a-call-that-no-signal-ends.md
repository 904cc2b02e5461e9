# A notice left no rescue file while the main thread hung in a system call

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A save hung in `fsync`, as on a hard NFS mount. SIGTERM came, and nothing was written. A hung read of data would do the same.

**Cause.** The watch for a notice began in Python's signal handler, which runs only once that call returns.

**Fix.** While the worker waits for data or a save, a thread hears signals through Python's wakeup descriptor, and writes the file after the same 5 s. Python has only one, so the first fix stood back for a program that had set its own, as asyncio's `add_signal_handler` does. The thread now passes each signal on to that descriptor, which is put back after the wait.

**Cost.** One thread and two descriptors in a program that handles SIGTERM, and two calls of `set_wakeup_fd` for each batch.

**Test.** `tests/worker/test_last_copies.py::test_a_notice_brings_a_rescue_file_though_no_signal_ends_the_hung_call`
