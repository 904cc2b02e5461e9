# After a resume, a constant offset in `scheduler.step(count)` was ignored

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model that read what the journal admits.

**How it showed.** An Accelerate loop was changed to pass its count plus 100, and was resumed. The schedule went on by one for each step. So it did in a fresh run whose first batch was skipped.

**Cause.** Any first argument was taken, since a count may lag the group's step. To require that step [had refused loops that work](resume-refused-after-a-skipped-batch.md).

**Fix.** A checkpoint records each scheduler's last argument, or its number of calls. A founder's first argument must go on from that, from the group's step, from the scheduler's own count or from the place in the data.
Those are the counts that an unchanged loop can restore or work out. The first version measured the place only in the group's steps, and an independent test found that it refused `epoch * len(loader)` in a pair. A checkpoint of 22d16f27 has no record, so any count up to the step is right for it.

**Cost.** A loop whose count begins again at 1 after a resume is now refused in its first step, unless that is in the first epoch. Accelerate alone would begin its schedule again.

**Test.** `tests/torch/integrations/test_scheduler_counts.py`
