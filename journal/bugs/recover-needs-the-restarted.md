# `recover` took restarted workers for survivors

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test of checkpoints and recovery, by a model. It showed "Missing:
nobody" beside two dead voters, and failed if a replacement was between two starts.

**Cause.** It went by the names of all who answered, and had to reserve each of them.

**Fix.** A survivor is a worker that is a member or holds a verified state. Only those are shown and
reserved.

**Test.**
`tests/cli/test_recover.py::test_workers_that_were_restarted_are_missing_and_are_not_needed`
