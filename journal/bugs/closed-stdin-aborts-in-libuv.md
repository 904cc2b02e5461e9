# With a standard stream closed, `doctor`, `pull` and a repairing worker aborted

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test of the fixes, by a model. 028297a fails too.

**How it showed.** `doctor <&-` and `pull <&- >&-` did their work and then ended with SIGABRT, 7 times of 7. So did a trainer under `<&-`
after a repair, if a file of its own had held descriptor 0 while it joined. Under `2>&-`, with a log on descriptor 2, the sidecar aborted as it ended.

**Cause.** An event loop took the free number, and libuv asserts when it closes descriptor 0, 1 or 2.
[The earlier fix](closed-stdin-kills-the-sidecar.md) filled the numbers only as a worker started.

**Fix.** They are also filled just before each of the two places that make such a loop: the thread of a pull or a server, and the sidecar.

**Cost.** None.

**Tests.** In `tests/worker/test_closed_streams.py`: `test_the_loop_of_a_pull_ends_without_aborting_the_process` and
`test_the_sidecar_ends_well_if_a_log_has_taken_the_number_of_standard_error`.
