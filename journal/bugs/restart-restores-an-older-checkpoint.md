# A job that was restarted whole could restore an older state than its newest

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** One machine had step 0 and another had step 9. If the second could not read its file, or its volume was not mounted yet, `should_restore` chose step 0.
It also chose a checkpoint from before a handover, if the next run was lost before it had saved one.

**Cause.** Any error in reading a file counted as having no checkpoint. A handover's copy was looked at only until its worker had entered the next run.

**Fix.** A machine that cannot read its checkpoint gives no answer and keeps trying, so nobody restores. A handover's copy is ranked with the checkpoints, and if it is the newest, the job goes on from it.
A bucket that is out of reach is waited for in the same way. The file `found` of `deploy/train.py` now looks into a bucket too: it had always taken one for empty.

**Tests.** `tests/start/test_restart.py` and `tests/deploy/test_job.py`.
