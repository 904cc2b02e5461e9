# Which compressed update to ship

A dense gradient does not fit the links at every step. Top-k with error feedback is the textbook answer,
so it was built first (commit e214f93). It passed the test that had been set for it: after a kill and a
join its loss was 2.258, against 2.269 uninterrupted. But the dense run reached 1.655.

The candidates were then compared without a network: the example's transformer, three workers, AdamW,
400 steps, one seed, loss on fixed batches. It starts at 5.01.

| scheme | size, of dense | remainder kept | loss |
| --- | --- | --- | --- |
| dense | 100% | | 1.649 |
| top 3% in blocks of 65,536 | 3% | all, 0.9, half, none | 2.171, 2.137, 2.102, 2.178 |
| top 3% in blocks of 256 | 3% | all, 0.9 | 2.379, 2.265 |
| top 10% | 10% | all | 1.943 |
| signs, a scale for each 64 | 3.9% | all, half, none | 1.963, 1.772, 1.746 |
| signs, a scale for each 256 or 4,096 | 3.3%, 3.1% | all | 2.210, 2.439 |
| rank 1, 2, 4 or 8 | | all | 2.334, 2.081, 1.864, 1.710 |
| 2 bits, scaled by the root mean square | 7% | all | 1.719 |
| **2 bits, scaled by the largest** | 7% | all | **1.678** |
| 4 bits, scaled by the largest | 13% | all | 1.662 |

The first guess was that small-gradient tensors were being starved, but smaller blocks made top-k worse.
What fits the table is delay: where the remainder can grow large, AdamW gets old gradients in bursts, and
signs did best with no feedback at all. Scaled by the largest value, the remainder of two bits is at
most a third of that value, so nothing is held back for long. `Quantized` ships with 2 and 4 bits. On real
processes it ended at 1.690 with a kill and 1.686 without.

This is one small model over a short run, and top-k may do better with SGD or over a long one. A gather
grows with the group, so two bits pay only up to 14 workers. Past that the answer is DiLoCo.

The remainder is replaced only when the gradient was part of a step. Keeping dropped gradients in it
would let a worker that has been late for a while send them all at once. After a reload the worker may
not know whether its last gradient counted. Keeping the old remainder could send it twice, and taking the
new one could make up for a rounding that never happened, so it drops both: one step's rounding error.

## DiLoCo

The inner optimizer is local. Seeding it would mean copying twice the model at every capture, and
replicating it would defeat the scheme. So only the outer step has to be reproducible, and by default it
is portable and runs on the CPU.

A worker that is late for a round starts the next one late too, for ever. So each inner step polls for an
update, and a joiner sits out the round in which it came.

Outer settings on the same model, in 20 rounds of 20 steps:

| rate, momentum | 0.7, 0.9 | 0.4, 0.9 | 1, 0.5 | 0.7, 0.6 | 1, 0 |
| --- | --- | --- | --- | --- | --- |
| loss | 2.244 | 2.168 | 2.022 | 1.987 | 1.894 |

Twenty rounds are too few for momentum, and no evidence against the usual 0.7 and 0.9 in a run of
hundreds, so that stays the default. The example uses 0.6, which still gives a joiner outer state to
copy. It ended at 1.986 with a kill and 1.990 without.
