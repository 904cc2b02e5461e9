# After a notice that was survived, the next did not reach the other ranks

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** One rank had a second notice of preemption during a long step, and only its own handler ran.

**Cause.** A rank ignored word from another if it had ever had a notice, so as not to run its handler twice for one.

**Fix.** It now ignores such word only until all ranks have next been in one call. It costs nothing.

**Test.** `tests/torch/test_notice.py::test_a_notice_to_one_rank_in_a_long_step_reaches_them_all`.
