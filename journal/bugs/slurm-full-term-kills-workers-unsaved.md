# `scancel --full --signal=TERM` killed the workers unsaved

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** The checkpoint stayed at step 1.

**Cause.** The signal goes to the script's process group, and `srun` answers it by killing its tasks.

**Fix.** `srun` has a session of its own, and the script passes the signal on with `scancel`. The session alone was tried first: the job then ignored the signal.

**Test.** `tests/deploy/test_slurm.py::test_a_crashed_worker_joins_and_a_requeued_job_restores_on_other_nodes`
