# `revoke` passed over the old process of a worker that had been moved

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A cut-off worker was started again elsewhere under its name. The command neither told nor named the old process, and the revoked name pulled from it.

**Cause.** Confirmations, learners and lost workers were all kept by name.

**Fix.** They are kept by name and address, and each worker gives its own address with its confirmation. A second test showed that containers on two hosts may share the address too, so a process that another has replaced at its address stays lost, with the label `#earlier`. One of an earlier release still confirms by name. A worker also looks twice a second for who has come, and not every 10 s, so that it remembers a standby that is cut off at once.

**Cost.** A moved worker's old address is tried and listed too, as is the predecessor of one that was only restarted.

**Test.** `tests/ops/test_revoking.py::test_revoke_names_a_moved_workers_old_self`, `test_revoke_names_a_predecessor_that_had_its_successors_address` and `test_a_namesake_does_not_confirm_for_a_silent_member` there.
