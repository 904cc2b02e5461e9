# A renewal switched a worker to another run's authority

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Another run's credentials of the same name were copied over a worker's folder. That run could then pull this one's state, and this run's operator was refused.

**Cause.** `renew` compared only the name, and revocations were checked against whatever `run.pem` then held.

**Fix.** A process reads `run.pem` once, and judges connections, renewals and revocations by those bytes for life. Links that `prepare` opened under another authority are not used.

**Cost.** None.

**Test.** `tests/ops/test_revoking.py::test_a_process_keeps_its_authority_when_another_runs_credentials_are_installed`
