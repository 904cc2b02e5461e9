# No rescue file was written while another thread applied an update

Subject: Operators. Rank 2. Fixed.

**Found by** an independent reading of the fixes, by a model. The second case was found while fixing the first.

**How it showed.** A program with no `with` raised while a sync thread was in `apply`, and exited with no file. A last save that
failed at such a moment wrote none either, and then spent its notice on further tries.

**Cause.** Both asked whether the state was whole at that instant, and took no for an answer.

**Fix.** The exit interrupts the other thread, which finishes its update or undoes its repair, and then closes the worker as
usual. The exit waits a minute for that to begin. A failed save waits for the update, as any save does.

**Tests.** `test_a_program_that_never_closes_its_worker_keeps_its_state_too` and
`test_a_last_save_that_fails_during_another_threads_apply_writes_its_rescue_file`, in `tests/worker/test_last_copies.py`.
