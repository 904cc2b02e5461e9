# A shortage of descriptors at its first event loop aborted the process

Subject: Group. Rank 3. Fixed.

**Found by** a test that failed once.

**How it showed.** `test_and_for_a_shortage_that_begins_within_its_start` ended with SIGABRT in 14 of 150 runs on a busy machine.

**Cause.** libuv's `uv__signal_global_reinit` calls `abort` if it cannot open its pipe. That runs once, in a process's first loop, so it takes a shortage that leaves one to three descriptors, or begins just then.

**Fix.** A process makes and closes its first loop right after it has seen that descriptors are free, and before it starts a thread. Only a thread of the program's own can still take them all in between.

**Cost.** One more loop for each process, which takes under a millisecond.

**Test.** `tests/worker/test_short_start.py::test_a_tools_first_event_loop_waits_for_them_too`, and the test above.
