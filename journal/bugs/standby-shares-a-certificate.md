# A standby could use a live worker's certificate

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It ran with no error, and counted as a spare that could replace nobody.

**Cause.** Twins were noticed only when one took the other's place in the group.

**Fix.** A worker that is no member asks the proposer every 5 s who else has its name. It raises `CredentialsError` once a member, or an earlier standby, has answered under that name three times in a row. At first a look that lacked a descriptor ended the sidecar, which a test of shortages found.

**Cost.** One status request from each standby every 5 s.

**Test.** `tests/ops/test_twins.py`
