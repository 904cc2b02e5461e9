# With a limited `--export`, no Slurm worker started

Subject: Operators. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Each task ended with `worker: command not found`.

**Cause.** `srun` inherits that option.

**Fix.** It is given `--export=ALL`.

**Test.** `tests/deploy/test_slurm.py::test_a_crashed_worker_joins_and_a_requeued_job_restores_on_other_nodes`
