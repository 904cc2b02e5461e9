# A hung trainer that inherited the run counted as another copy

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of [the fix that caused it](leaver-ends-its-live-partner.md), by a model. No release has it.

**How it showed.** One trainer hung for good at step 11. The other trained alone to step 201, raised, and wrote no rescue file. Workers that
were restarted took the run for alive, and their joins were refused.

**Cause.** The heir's sidecar was level, so it passed for a member that holds the state.

**Fix.** The log says that the run was inherited, until somebody gets a rank. Meanwhile nobody counts as a copy, and an heir whose trainer is
behind reports the run as stranded.

**Tests.** `tests/worker/test_last_leaver.py::test_an_heir_that_may_hang_does_not_spare_a_crashed_leaver_its_rescue_file` and
`tests/lab/simulator/test_last_leaver.py`.
