# After a second `found` in one process, the DiLoCos saved only beside the checkpoint

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A restore loaded the first stage. Under plain DiLoCo, `found(step=worker.step)` also took the steps for rounds.

**Cause.** The ancestor was found by the group's step, which is not the `worker.step` of these schemes.

**Fix.** A scheme that has left a run takes its `worker.step` to mean that run's last step. With no `step`, the new run is related to it too.

**Test.** `tests/torch/test_restart_loop.py::test_a_second_founding_in_one_process_keeps_the_file`
