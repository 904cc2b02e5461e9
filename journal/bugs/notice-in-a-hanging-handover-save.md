# A notice leaves no rescue file while a handover's volume hangs

Subject: Operators. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** The volume stops answering after the checks, here its file locks. The run ends, and every worker waits and logs nothing. A notice comes, and after the kill the last step is in no file.

**Cause.** [The earlier fix](notice-in-a-failing-handover-save.md) heeds a notice only after the first try has failed. A `notes.begin` that hangs never fails.

**Left to try.** Heed a notice during the first try too.

**Test.** `tests/known/test_notice_in_a_hanging_handover_save.py`
