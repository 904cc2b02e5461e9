# `train.py` accepted a checkpoint address that it could not save to

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `--checkpoint s3://runs/model/best.json`, three starts each began at step 60, having reached
about 500.

**Cause.** The address was first tried by the save on SIGTERM.

**Fix.** `train.py` and `hold` both call `destinations.check` as they start. It refuses an address that can never take a
save, and logs an error for storage that is away or refuses.

**Test.** `tests/deploy/test_destinations.py::test_a_manifests_url_is_refused_before_anything_is_trained`
