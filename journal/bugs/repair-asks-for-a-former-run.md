# A worker that was pulling dropped the news of a recovery, and asked for the old run

Subject: States. Rank 3. Fixed.

**Found by.** An independent test of recoveries, by a model. The simulator's seed 1500006803, at 22d16f27, had the same cause.

**How it showed.** An operator recovered a run from a worker whose trainer was behind, and had a flipped bit. That worker was outvoted as it replayed the old run, and never trained again. In the seed, a joiner that had been outvoted together with its donor asked in vain for two minutes.

**Cause.** A pull drops the unread news, and donors refuse a pull of another run than theirs. Only one caller looked in that news for a new run first, and only for one kind of notice.

**Fix.** The pull itself moves to the newest run that any unread notice names. The two other waits without a limit, for a donor and for a slow link, now also end when the run is recovered, split or handed over.

**Tests.** `tests/worker/test_recovered_run.py`
