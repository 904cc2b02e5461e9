# A process can hang for good when it frees the sending end of a transfer

Subject: Group. Rank 3. Fixed.

**Found by** a test of forks, which timed out once on a busy machine. The fork had nothing to do with it. A loop of that test hung twice in a few thousand turns, and gdb showed the same stacks both times.

**How it shows.** The thread that frees an outlet waits for its streams' threads, and one of those waits for work. Nothing is lost. 87b1b0e9 has the same lines. It has not been seen in a worker, though it could explain [a stall that was never traced](sidecars-may-grow.md).

**Cause.** When few blocks are left, a stream lets go of the lock for a moment, so that faster ones can take them. A stop in that moment woke only the threads that were waiting, and this one then began to wait without looking again.

**Fix.** It looks again once it has the lock back.

**Test.** `tests/transfer/test_freed_outlets.py` failed 8 times of 8 without the fix. A first form, which freed the outlet only after the last block had landed, did not fail.
