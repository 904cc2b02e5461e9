# Streaming did not report a repair that ended inside `save`

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** The next `Commit` had `reloaded` false and `used` true, although its step was dropped and the inner optimizer made new.

**Cause.** `commit` collects the group's news before and after its wait, and reported only a reload in the second.

**Fix.** It reports either. That costs nothing.

**Test.** `tests/torch/test_notice.py::test_a_save_lets_the_repair_begin_that_it_waits_for`.
