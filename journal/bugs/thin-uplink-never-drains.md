# Without a sampler, a thin uplink never drained

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model, on real processes.

**How it showed.** One of six workers had an uplink of 0.3 times the syncs' rate. A handover idled all trainers for the whole of `--drain`, named nobody, and lost 11 to 64 of that worker's steps in each part. Release 81ce9419 lost them too.

**Cause.** In a drain the worker offers to every sync, which takes it longer than the step's deadline. So each step went without it and was empty, and the next began again.

**Fix.** In a drain without a sampler, a step does not go without all who still have work, as long as they are heard. The drain's own limit ends such a step. They are not put to rest for it, and a step with no values ends all rests.
The drain then took 34 s and lost nothing. If a drain does run out, the command now says so.

**What failed first.** Only waiting. The worker counted once, was rested for that delay, and then for twice as long each time.

**Cost.** None outside such a drain. The others' work goes first, since a step that has any still keeps its deadline.

**Tests.** `tests/lab/simulator/test_drains.py::test_a_thin_uplink_sends_at_its_own_pace` and `tests/cli/test_carried_runs.py::test_the_command_says_when_the_drain_has_run_out`
