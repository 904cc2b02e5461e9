# A list that an earlier run had left made `revoke` do nothing, with status 0

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of certificates and networks, by a model.

**How it showed.** The member that was told passed on its whole list, and every other refused it. It also obeyed the old
names.

**Cause.** The file was trusted unchecked, and a peer's list was checked as a whole.

**Fix.** Each entry is checked by itself, from the file too. A member counts as told only if its answer shows the
entries.

**Cost.** A worker whose list is not empty imports `cryptography` as it starts, in both processes.

**Test.**
`tests/ops/test_trust.py::test_another_runs_list_revokes_nobody_and_spoils_no_other_entry`,
`tests/ops/test_trust.py::test_a_list_of_028297a_opens_whole`
