# Under DiLoCo, a notice in a repair whose donors had died ended with no checkpoint

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** The worker had put its sound copy back, and stayed in `commit` after its notice. If it was between two commits, `save`
wrote the file and never returned, which [an earlier fix](save-and-repair-wait-for-each-other.md) had caused.

**Cause.** The trainer was held from the start of a load to the end of the repair, and a repair with no donor is tried for ever.

**Fix.** The engine says when it has put the old state back. From then until the next load, `save` returns, and a notice ends `commit`. A
trainer that goes on after such a `save` waits for the repair in its next `commit`. Streaming no longer waits for due syncs when it leaves then.

**Cost.** None known.

**Test.** `tests/torch/test_notice.py::test_a_notice_in_a_repair_that_has_no_donors_ends_in_a_checkpoint`
