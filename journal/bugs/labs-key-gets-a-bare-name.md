# The key of a lab's worker could be installed under a second name

Subject: Operators. Rank 4. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** `cert request a1` in the folder of `oslo/a1`, signed by the run's authority, gave a revoked key a name that was not revoked.

**Cause.** A request may leave out the lab, and the run's authority does not know which keys a lab has signed.

**Fix.** `cert install` refuses a certificate for another name than the folder's.

**Test.** `tests/ops/test_revoking.py::test_a_labs_worker_does_not_install_its_key_under_a_bare_name`
