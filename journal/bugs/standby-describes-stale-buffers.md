# A checkpoint or a joiner got a standby's seeded state, which was that of the day it joined

Subject: States. Rank 1. Fixed.

Found by an independent test of standbys, by a model. After 600 steps a member's loss in `eval()` was 0.002,
and that of a checkpoint 0.8 to 1.1. It had new weights and BatchNorm's first statistics.

A standby runs no forward pass, and seeded state is in no root. It comes with the description, from the
nearest donor.

A standby now fetches a juror's description in the background, every eighth of its age and at least every 10 s
while the seeded state differs. It serves that seeded state in place of its own. A `State` of the program's own takes part only if it has `merge_seeded` and `take_seeded`.

| option | what is wrong with it |
| --- | --- |
| Ask only members for the description | A standby's copy may be the run's last. |
| Load each fetched state into the standby | `load` and `finish` are the program's, and were written for a whole pull. |
| **Serve it beside the standby's own tensors** | It must [still be loaded](promoted-standby-keeps-first-buffers.md) at a promotion. |

It costs a few connections and one description in each such period. A step that lasts longer than that leaves
the seeded state one step old.

Test: `tests/worker/test_reseeding.py`.
