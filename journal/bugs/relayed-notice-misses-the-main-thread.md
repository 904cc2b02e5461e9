# A notice from another rank did not end the main thread's wait

Subject: Operators. Rank 2. Fixed.

**How it showed.** With the tests' processes paused at random, one rank of
`test_a_notice_to_one_rank_in_a_long_step_reaches_them_all` did not run its SIGTERM handler in a wait of 30 s.

**Cause.** A rank passed a notice to its program with `os.kill`, which any thread may take. Python then runs the handler only
when the main thread wakes for another reason. Linux prefers the main thread, but after a pause the first thread to run takes it.

**Fix.** The signal is sent to the main thread. A process of ten threads that was paused just before the notice missed it in 11 of
40 tries, and now in none.

Test: `test_another_ranks_notice_goes_to_the_thread_that_can_run_the_handler` in `tests/torch/test_notice.py`.
