# With large or tiny updates, a holder with no room never gave a stalled save up

Subject: Operators. Rank 2. Fixed.

**Found by** a model, while it traced a test's timeout. It was not that timeout's cause.

**How it showed.** The sidecar stopped delivering updates, and the holder still took its backlog for less than three quarters full.
So it would have waited for the storage until its live copy was out of date.

**Cause.** The two counted differently. The sidecar adds 1 kB to each update, and holds back one that would pass the cap: two
updates of 36% of the cap fill it.

**Fix.** The holder counts the same overhead, and one update more than it has.

**Test.** `tests/worker/test_backlog.py`
