# A member that had missed a handover stayed in `commit` beside its saved copy

Subject: Operators. Rank 3. Fixed.

**Found by** the project's own tests, once in 560 runs with random delays. No log was kept, so it stood among [the untraced](failures-seen-once.md).

**How it showed.** A pair was handed over. One worker saved and exited, and the other never left `commit`.

**The search.** The test passed 335 more times with random delays, which hold up only the trainers. The simulator then played the pair with holdups at random moments.
All 500 runs that held up only trainers ended well. Of 300 in which some holdups took the sidecar too, 8 hung. In the five that were read, the second worker's sidecar had stood still for 2.5 s or more.
Stopping that process for 8 s gave the same hang on real processes. That the first failure had this cause fits all that was noted of it, and cannot be shown.

**Cause.** The starved worker was evicted, and its partner ended the run alone. So it [missed the end](member-misses-the-end-of-a-handover.md), and waited to hear of a saved copy.
It asked only other workers, and the test starts none before both have exited. The copy was in their shared `handover_folder` all along, where `recover` would have seen it.

**Fix.** A worker whose run has stopped also looks there, and raises `HandedOver` if the copy is of its step or a later one. With folders of their own, the workers still have only the network.

**Test.** `tests/cli/test_second_runs.py::test_a_member_that_has_missed_the_end_exits_if_the_copy_is_in_its_own_folder`
