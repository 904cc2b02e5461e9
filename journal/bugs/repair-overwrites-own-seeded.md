# A repair replaced a member's seeded state by a donor's

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A member was paused until it had to pull again, or had a bit flipped in its replicated state. It came back with another member's seed, and both drew the same batches from then on. Under PyTorch it also got that member's unsynced and integer buffers.

**Cause.** A pull did not know whether it was a join or a repair.

**Fix.** A member's repair loads only the replicated state, and so does that of a standby whose program has set its seeded state. A tree and the PyTorch adapter take the seeded state out of the donor's description, so nothing is written to it. Every rank of a worker keeps its own. The inner schedulers' positions still come from the donor, since they belong to the group's step. A `State` of the program's own is given its own seeded bytes back in `finish`.

At first a repaired member then missed what `after_step` had written to a buffer while it was away, such as a pruning mask. An independent test, by a model, found that. `Replica` now compares the buffers around that hook, the names of those that it has changed travel with the seeded state, and a repair takes them from its donor. That costs a program with the hook one more copy of its buffers in each step. A `seeded` tree or object that `apply` changes is not treated so: such a value belongs in the replicated state.

Loading the worker's last captured copy was not enough for the DiLoCos, whose copy is as old as the last inner step.

**Tests.** `tests/worker/test_repair_in_place.py`, `tests/torch/state/test_own_seeded.py`
