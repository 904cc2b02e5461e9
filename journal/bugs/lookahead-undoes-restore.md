# `Lookahead` pulled a restored model back to its random start

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. One round after a restore, the held-out loss had gone from 0.004 to 0.51 under
`DiLoCo`, and to 0.98 under streaming.

The optimizer copies the weights when it is made, and a load left that copy alone. A load now gives the model's weights to [every such
copy](master-weights-undo-every-sync.md). It costs one more pass over them.

Test: `tests/torch/schemes/test_inner.py::test_a_copy_that_was_made_before_a_restore_does_not_undo_it`.
