# `cert install` replaced a valid certificate with an expired one

Subject: Operators. Rank 4. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** The worker could then not start again. Also, a deeply nested `revoked.json` gave a traceback.

**Cause.** Neither case was checked.

**Fix.** Both are refused by name.

**Cost.** None.

**Test.** `tests/ops/test_revoking.py::test_an_expired_answer_does_not_replace_a_certificate` and `tests/net/test_revocations.py::test_a_deeply_nested_file_is_refused_by_name`
