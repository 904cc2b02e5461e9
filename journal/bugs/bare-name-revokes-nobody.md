# `revoke oslo` reported success, and shut nobody out

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the operator's tools, by a model, as a lead.

**How it showed.** With a worker `oslo/a1` in the run, `revoke oslo` and `revoke a1` under the run's authority printed "Revoked", and had status 0.
The worker trained on.

**Cause.** A name with no slash is that of a worker of no lab, and a worker that is away must be revocable. So any such name passed.

**Fix.** If no worker in the run has the bare name, but a lab or a lab's worker there has it, the status is 1 and the message gives the whole
name. `/oslo`, which always meant the worker, passes.

**Options that lost.** Refusing beforehand would leave a stolen `a1` accepted beside `oslo/a1`, where a script revokes it today. Taking `oslo` for
the lab would shut many out for good on a guess.

**A wrong guess.** The first form knew only the standbys that the asked members feed, as an independent test showed. It now also takes the
names that come back as the revocation spreads. Those at first [left out the revoked name itself](revoked-standby-is-called-absent.md).

**Limit.** Only the workers that the run knows of are compared. A misspelt name, or that of a lab which is away, looks like a worker that is
away, and shows only as "Members shut out: none".

**Cost.** A script that revokes such a namesake gets status 1, though the revocation holds.

**Test.** `tests/ops/test_trust.py::test_a_bare_name_does_not_pass_for_a_labs_or_its_workers`
