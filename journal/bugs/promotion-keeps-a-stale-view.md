# A promotion keeps stale seeded values that share memory with a changed one

Subject: States. Rank 2. Open.

**Found by** an independent test, by a model.

**How it shows.** The seeded state holds a buffer and views of it, and a standby sets one view. After its promotion the other views are as they were at its join.

**Cause.** Entries that share memory are kept or replaced together, so that none is detached.

**Left to try.** Load the unchanged views in place. Nothing has been tried.

**Test.** None.
