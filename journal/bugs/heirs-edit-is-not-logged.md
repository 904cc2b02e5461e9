# A promoted standby's edit was not logged, and died with it

Subject: States. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The only trainer left, and a standby took the run over and declared an edit. Its block returned, it was killed, and the next standby trained on without the edit.

**Cause.** Only a worker with a rank told the log of an edit, and an heir has none until its first commit. And each worker counted only its own blocks. So if the first trainer had edited the same step, the heir's edit was a second "first" one, which the log took itself to have already.

**Fix.** A member's edit is logged if it has a rank, or if nobody has one. A block is numbered after the logged edit that it follows. An heir waits for a second copy as an only trainer does.

**What failed.** The first try counted the heirs, so that several would not wait for each other. The log does not know that a stable standby has been promoted until it asks for a rank. So each heir now takes itself for the only one, and [another's equal edit is its second copy](editor-and-joiner-wait-for-each-other.md).

**Cost.** An heir's block now takes as long as a standby's pull, and at most 60 s.

**Tests.** `tests/worker/test_editing.py::test_an_heirs_edit_reaches_the_next_standby`
