# A notice left no rescue file while a handover's volume hung

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it shows.** The volume stops answering after the checks, here its file locks. The run ends, and every worker waits and logs nothing. A notice comes, and after the kill the last step is in no file.

**Cause.** [The earlier fix](notice-in-a-failing-handover-save.md) heeds a notice only after the first try has failed. A `notes.begin` that hangs never fails.

**Fix.** The wait now spans every try. Each piece of the first try counts as progress, so a save that is only slow gets no rival for the disk.

**Cost.** None without a notice.

**Test.** `tests/cli/test_handover.py::test_a_notice_brings_a_rescue_file_while_the_handovers_volume_hangs`
