# `sys.exit` waited for another thread's `apply`, although no file could follow

Subject: Operators. Rank 4. Fixed.

**Found by** an independent test, by a model, as a lead.

**How it showed.** A program called `sys.exit(0)` with its worker open, while a daemon thread was in a long `apply`. The exit took 26 s.

**Cause.** Python does not tell the status, so the exit waits up to a minute for a whole state to write. It did so without asking whether another member stays.

**Fix.** It leaves the group first, and waits only if a file may follow. The run's last member still waits, since its state would otherwise be lost with any bad status.

**Test.** `tests/worker/test_last_copies.py::test_an_exit_does_not_wait_for_another_threads_apply_if_a_member_stays`
