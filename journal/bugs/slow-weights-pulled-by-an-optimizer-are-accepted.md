# Slow weights in an attribute are accepted, and undo the syncs, if a second optimizer pulls to them

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. [The fix for a wrapper's rate](reference-moves-if-the-trial-misses-the-rate.md) caused it: before that the optimizer was refused by name. 028297a also did it.

**How it shows.** A Lookahead keeps its slow weights in a list, and its pull is the step of an SGD with a rate of 0.5. Both DiLoCos accept it. A joiner with a flat loss went half of the way back to its own start
in one step, from a norm of 8.5 to 4.6, and nothing was logged.

**Cause.** The trial gives its tiny rate to every optimizer within the copy. The pull then vanishes, and the slow weights pass for an average that is never written to the model.

**Tried.** If the trial of an attribute sets the rate only in the optimizer's layers, it is refused again and the test passes. A wrapper with groups of its own and a reference in an attribute would then be refused, as before that fix.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_slow_weights_in_an_attribute_are_refused_if_another_optimizer_pulls_to_them`.
