# `should_found` was true beside a live run whose certificates had expired

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A machine with a valid certificate and an order to found began a second run, at step 11 beside step 201.

**Cause.** Outside a closed job, it took a refused certificate for silence.

**Fix.** It waits for each neighbor that is alive but cannot be asked, and logs why.

**Test.** `tests/ops/test_trust.py::test_nobody_is_told_to_found_beside_a_live_run_whose_certificates_have_expired`
