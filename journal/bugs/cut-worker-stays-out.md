# With small offers, a worker that was cut off for 12 s stayed out for 30 s more

Subject: Group. Rank 3. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** With offers under 256 KiB, the worker's work first counted 30 s after its cut had ended, on a sound link. It was not named. With larger offers that took 2.7 s.

**Cause.** `Uplink.missed` took the cut's length for an offer's time on the link, so the worker picked only syncs that were far ahead. Only an offer's departure corrected that, and small offers do not leave ahead of their commits.

**Fix.** A worker whose offers do not leave ahead never takes its uplink for thin, since choosing offers cannot help it. The worker's work then counted after 1.9 s. No cost is known.

**Test.** `tests/lab/simulator/test_short_stops.py::test_a_worker_with_small_offers_counts_soon_after_its_cut`.
