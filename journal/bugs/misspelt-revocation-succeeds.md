# Revoking a misspelt name succeeded

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** `revoke olso/a1`, and `revoke oslo` while that lab's worker was away, exited with 0 and shut nobody out.

**Cause.** The name was compared only with live workers, and only if it had no slash.

**Fix.** An authority keeps each certificate that it signs in its folder `signed`. The command fails unless the name covers one of those, a live worker or a recent departure, or `--absent` is given. The name is revoked all the same, since a script that shuts out a stolen key must not stop doing so.

**Cost.** An authority has no record of what it signed under an earlier release, so such a worker needs `--absent` while it is away.

**Test.** `tests/ops/test_revoking.py::test_revoke_fails_for_a_name_that_neither_the_run_nor_the_authority_knows`
