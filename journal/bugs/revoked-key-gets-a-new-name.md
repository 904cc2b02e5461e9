# A revoked worker's key could be certified under a new name

Subject: Operators. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** `cert request NEWNAME` in a revoked worker's folder used the old key again. A certificate is no secret, so whoever had stolen the key could use the new name.

**Cause.** A folder with a key was always taken to ask for a renewal.

**Fix.** `cert request` refuses a folder whose certificate has another name, and `cert sign` refuses a key that it has signed under another.

**Cost.** A new name needs a new folder.

**Test.** `tests/ops/test_revoking.py::test_a_key_is_never_certified_under_a_second_name`
