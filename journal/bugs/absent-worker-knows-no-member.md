# A worker that was away while all whom it knew were replaced never found the group

Subject: Group. Rank 3. Fixed.

**Found by.** The simulator, which restarts such a worker.

**How it showed.** A standby was paused while its only neighbor was replaced. It then reported a lost majority for good.

**Cause.** It had no address of the group, and the group called only former members, for ten minutes.

**Fix.** The log names up to 32 standbys, so every later proposer calls those that it does not hear. After ten minutes, the calls to them and
to the evicted go on once a minute, for a week.

**Cost.** One dial a minute for each such worker whose machine has gone without a word.

**What no call can do.** If the worker is behind NAT too, neither side has an address that works. A neighbor whose name follows the group,
or that is never replaced, covers that.

**Tests.** `tests/lab/simulator/test_far_behind.py`
