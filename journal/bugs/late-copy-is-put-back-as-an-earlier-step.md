# A repair could put a later state back as an earlier step

Subject: States. Rank 1. Fixed.

**Found by** a model that compared the engine with the simulator's imitation of it. It was reproduced on a real engine with a scripted flow, and has not been seen in a run.

**How it could show.** A worker begins a repair, and hears before it has pulled that the run was recovered from its own step. It replays instead, is outvoted, and pulls. If that pull is refused, it offers the replayed bytes as the step from before the repair.

**Cause.** The old state was copied only before a pull's first write, and not before an update's. The simulator copied it when the repair began, so no seed could show this.

**Fix.** It is copied before the first write of either kind, by rules that the simulator runs too.

**Tests.** `tests/worker/test_backup.py::test_updates_between_a_keep_and_its_pull_are_undone_too`, and `tests/worker/keeping/test_rules.py`.
