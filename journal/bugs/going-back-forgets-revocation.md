# Going back to an earlier file undid a revocation

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** A run that was founded from a file older than the revocation accepted the name.

**Cause.** Only the restored file's list was read.

**Fix.** `restore` also takes the lists of the files beside it. Each entry is signed, so a foreign file does no harm.

**Cost.** It reads those files' headers.

**Test.**
`tests/ops/test_trust.py::test_going_back_to_an_earlier_file_keeps_a_later_revocation`
