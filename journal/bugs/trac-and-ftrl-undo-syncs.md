# FTRL undid every sync, and TRAC learned nothing under streaming

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** With FTRL, a worker's model held none of the others' work one step after a sync. With TRAC the weights stayed where they began.

**Cause.** TRAC keeps its copies in `state["trac"][param]`, where nothing looked. FTRL works the weights out from two sums. The trial moved them
after one step, when the sums still follow them, and by a shift that had nothing to do with weights that FTRL reaches.

**Fix.** Copies in such a table follow each sync, and TRAC reaches 1.002 of a target of 1. The trial first takes 13 steps, and then moves the weights to
those of a second run. FTRL is then refused at the start. Of the optimizers of `pytorch_optimizer` that build with their defaults, no other is.

**Cost.** The trial takes twice as many steps, on tiny parameters.

**Test.** `tests/torch/schemes/test_inner.py::test_an_optimizers_own_copy_of_the_weights_follows_each_sync` with `Tabled`, and
`test_an_optimizer_whose_copies_no_sync_can_reach_is_refused` with FTRL.

The trials have since been replaced by [declarations](../weight-copies.md).
