# With small offers, a worker that was cut off for 12 s stays out for 30 s more

Subject: Group. Rank 3. Open.

**Found by** an independent test, by a model, on real processes.

**How it showed.** With offers under 256 KiB, the worker's work first counted 30 s after its cut had ended, on a sound link. It was not named. With larger offers that took 2.7 s.

**Cause,** by reading. `Uplink.missed` takes the cut's length for an offer's time on the link, so the worker picks only syncs that are far ahead. Only an offer's departure corrects that, and small offers do not leave ahead of their commits.

**Remedy, not built.** Under [fixed roles](../fixed-roles.md), a link is timed only while some peer is heard, and is thin only for as long as its sidecar says so.

**Test.** `tests/known/test_pacing.py::test_a_worker_with_small_offers_counts_soon_after_its_cut`.
