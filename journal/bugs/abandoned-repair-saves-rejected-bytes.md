# A notice during the repair after `recover` saved the rejected bytes as `FILE`

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of the fixes, by a model.

**How it showed.** `recover` rejected a survivor's copy. A notice ended its repair, and `save` wrote that copy as a step of the
new run, 3 times of 3. It came with 2f96fa6.

**Cause.** A notice gave up any repair whose old state had once been verified, also in a former run.

**Fix.** It gives up a repair only if the old state is of the present run.

**Cost.** After a recovery, a notice waits for the repair, as it did before 2f96fa6.

Such a copy also comes back [when the donors refuse the repair](refused-repair-saves-rejected-bytes.md).

**Test.** `tests/worker/test_save.py::test_a_notice_does_not_bring_back_a_state_from_before_a_recovery`
