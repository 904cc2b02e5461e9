# `revoke` exited 0 after telling only a leftover of a former run

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** Two live members were listed too, and were never asked.

**Cause.** The first address that answered was taken for the run.

**Fix.** Every listed address is told, each run that can go on spreads it, and the status is 0 only if all its members
confirm. A worker whose acquaintances are gone also compares with its neighbors.

**Cost.** In a stopped run with missing members, `revoke` exits 1, although the survivors keep the entry. A dead address
among those listed costs up to 10 s.

**Test.**
`tests/ops/test_trust.py::test_revoke_succeeds_only_with_the_live_run_and_not_with_a_leftover`
