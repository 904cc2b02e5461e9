# A Replica that is founded again after empty steps begins an unrelated run

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A program closed its worker and called `found(step=worker.step)`. From then on its saves went beside the checkpoint, so a restore loaded the old run's last state.

**Cause.** `worker.step` had stopped counting [empty steps](../empty-steps.md), while a run's ancestor is looked up by the group's step.

**Fix.** `Replica.found` also accepts the program's count of a step that this process holds, and founds at the group's.

**Tests.** `tests/torch/schemes/test_empty_steps.py`.
