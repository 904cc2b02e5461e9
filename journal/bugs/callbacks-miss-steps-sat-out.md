# A program's own callbacks lack what only other workers' hooks have seen

Subject: Connectors. Rank 2. Open.

**Found by.** A reading of the connectors, by a model.

**How it showed.** A registered count of steps falls short on a worker that has no batch for an epoch's last step, or was paused, and
the checkpoints that it writes hold that count. A best metric that only the writer notes is unknown to the next writer.

**Cause.** Hooks run only for a worker's own batches and saves.

**Tried.** A worker that had missed steps loaded another's whole state. That [lost the best checkpoint](slow-writer-forgets-its-best.md),
[stopped a worker early](paused-worker-counts-an-evaluation-twice.md), [counted an epoch twice](paused-worker-ends-an-epoch-twice.md) and
[ended a paused worker](shared-count-kills-paused-worker.md), so it was undone. An object that is given as `extra` and changed in
`after_step` is right at every step.

**Test.** `tests/torch/test_integrations_hooked.py::test_a_worker_that_sits_a_step_out_has_counted_it`
