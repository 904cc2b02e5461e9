# A kill just before the founding lost a person's choice of checkpoint

Subject: Operators. Rank 2. Fixed.

**Found by** the seeded stories of a start, with a crash at each write.

**How it showed.** An operator puts an earlier checkpoint in place, and makes the file `found`. `train.py` deleted that file and then called `found`, which looks for a live run
and starts a sidecar before it stores what the choice gives up. If the machine was killed in between, a closed job restarted from its newest checkpoint, which the operator had meant to leave.

**Fix.** `should_found` takes the file, and the library deletes it after the choice is stored and before the run begins. A program that deletes the file itself keeps the gap.
A kill after the deletion can still leave a job with no closed list waiting for a founder, since nothing can tell whether the run had begun. That loses nothing.

**Test.** `tests/start/test_sequences.py::test_a_handover_outlasts_a_crash_at_each_write`, whose judge used to excuse this case.
