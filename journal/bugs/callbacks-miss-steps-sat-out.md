# A program's own callbacks lack what only other workers' hooks have seen

Subject: Connectors. Rank 2. Fixed.

**Found by.** A reading of the connectors, by a model.

**How it showed.** A registered count of steps falls short on a worker that has no batch for an epoch's last step, or was paused, and
the checkpoints that it writes hold that count. A best metric that only the writer notes is unknown to the next writer.

**Cause.** Hooks run only for a worker's own batches and saves.

**Tried.** A worker that had missed steps loaded another's whole state. That [lost the best checkpoint](slow-writer-forgets-its-best.md),
[stopped a worker early](paused-worker-counts-an-evaluation-twice.md), [counted an epoch twice](paused-worker-ends-an-epoch-twice.md) and
[ended a paused worker](shared-count-kills-paused-worker.md), so it was undone. An object that is given as `extra` and changed in
`after_step` is right at every step.

Two narrower rules were then built. Both compare a late worker's state with the one that was told at the same point, and take the latest
only where those were equal, so a note of its own is safe. Each ran three times on two processes, with one held up for 15 of 40 steps,
and every loss at 2.0:

| rule | steps short | a mean from a sum and a count in one object | from a local sum and a registered count |
| --- | --- | --- | --- |
| none | 14 to 15 | 2.0 | 2.0 |
| each entry that was equal | 0 | 1.25 | 1.25 |
| each object that was equal | 0 | 2.0 | 1.25 |

Both make a program wrong that is right today and was at 028297a, so both were undone. The two counts in that run are objects of one class, with
equal states at every commit. One means the group's steps and must be taken, and the other means this worker's batches and must not. No rule
that sees only the states can serve both. Neither rule mended a run's last step either, since no commit follows its hooks.

**Fix.** A registered state always means the group's. The group waits for each live worker of such a program, and a worker with no batch runs its loop on a repeated one. A worker that was paused or cut off takes another's states, of any size.
Where none can be had, its checkpoints are marked, and a resume from them is refused. See [the design](../callbacks-states.md).

**Test.** `tests/torch/integrations/test_hooked.py::test_a_late_worker_has_counted_every_step_in_any_state`, `test_the_group_waits_for_a_slow_worker_whose_hooks_have_a_state` and `test_a_worker_that_is_late_over_the_runs_end_saves_no_short_state_unmarked`.
