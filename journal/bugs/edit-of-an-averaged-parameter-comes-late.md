# A declared edit of an averaged frozen vector reached the group a round late

Subject: Training. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Under either DiLoCo, the only trainer changed a frozen vector that is averaged by default, such as a frozen LayerNorm's. A save just after the block held the rest of the edit, and the old vector.

**Cause.** Such a vector is no part of the replicated state, so the edit counted as the worker's move, which the vector's next sync would carry.

**Fix.** What the block writes there becomes the group's value at once, and offers that are under way are adjusted so that it counts only once.

**Tests.** `tests/torch/test_lasting_edits.py::test_an_edit_of_an_averaged_parameter_counts_at_once_and_only_once`
