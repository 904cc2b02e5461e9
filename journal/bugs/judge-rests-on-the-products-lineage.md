# The simulator's judge believed the product, and two judges had been weakened

Subject: States. Rank 2. Fixed.

Found by an independent reading of the tests' changes since 028297a, by a model.

| weakness | now |
| --- | --- |
| The five doubts counted voices by each worker's own `Lineage`. A product that forgot a comparison, or took an independent worker for a copy, was excused by that. | The simulator notes each load, who gave the loader a root, and each root that a verdict matched. A worker's own account counts only where it makes its word weigh more. Two wrong workers are a program only if the played faults brought each to the same state. |
| Since 122b730, a state that had lost once could win on one word against a right juror. | Only the first state that lost may, and only if no played fault has touched it. That is the true one, so to let it win excuses no wrong answer. It can come back after its last verified copy has gone (seeds 2200020162 and 2200032398). |
| The independent check's floats were all finite, so a copy that changed a NaN's bits went unnoticed. | They are random bytes again. Each array begins with a lasting NaN, so that `pull` sees no new one. |

Judging by the simulator's record alone was considered. It sees no comparison by spots or witnesses, so it would excuse runs that are failed today.

Tests: `tests/lab/simulator/test_pedigree.py`, `tests/checks/test_model.py`.

Seed 5100120 fails by [the simulated operator's choice](simulated-operator-picks-the-wrong-state.md).
