# Lapsed certificates ended every survivor and holder, unsaved

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Certificates that were signed together had lapsed. After 10 s without a majority, each process raised `CredentialsError`, and all copies were gone.

**Cause.** A worker ended itself once it had expired and was cut off, which is just when its copy may be the last.

**Fix.** Expiry ends no worker. It warns every five minutes, keeps its state, and takes up a renewal.

**Cost.** An expired worker that is cut off stays up until somebody renews or stops it.

**Test.** `tests/ops/test_trust.py::test_an_expired_member_that_loses_its_majority_keeps_its_state_until_it_is_renewed`
