# A repair replaced a member's seeded state by a donor's

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of states and joins, by a model.

**How it showed.** A member was paused until it had to pull again, or had a bit flipped in its replicated state. It came back with another member's seed, and both drew the same batches from then on. Under PyTorch it also got that member's unsynced and integer buffers.

**Cause.** A pull did not know whether it was a join or a repair.

**Fix.** A member's repair loads only the replicated state, and so does that of a standby whose program has set its seeded state. A tree and the PyTorch adapter take the seeded state out of the donor's description, so nothing is written to it. Every rank of a worker keeps its own. The inner schedulers' positions still come from the donor, since they belong to the group's step. A `State` of the program's own is given its own seeded bytes back in `finish`.

Loading the worker's last captured copy was not enough for the DiLoCos, whose copy is as old as the last inner step.

**Tests.** `tests/worker/test_repair_in_place.py`, `tests/torch/state/test_own_seeded.py`
