# A flipped constant buffer was trained on for many steps

Subject: States. Rank 1. Fixed.

**Found by** a reading of the project's own record, by a model, which then reproduced it on a real streaming worker.

**How it showed.** A flip in a frozen Parameter was found at the next commit. One in a buffer of `constant_buffers` was found 14 group steps later, and the steps between had counted. With several ranks, a flip in any other rank's buffer than the first was never found, under any scheme.

**Cause.** [The check at each commit](frozen-flip-reaches-offers.md) summed only Parameters, since buffers were taken to be small. But the manual says to list the large ones in `constant_buffers`.

**Fix.** The check covers every replicated tensor of the model that no step moves.

**Cost.** Each commit reads the constant buffers once. A model that has none pays nothing. A founder whose ranks hold different values in such a buffer now stops at its first commit, as it does for a frozen Parameter.

**Tests.** `test_nor_from_a_flipped_constant_buffer` and `test_a_flip_in_one_ranks_constant_buffer_stops_that_very_commit` in `tests/outer/test_frozen_flips.py`.
