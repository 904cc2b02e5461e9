# Each sync moves the reference of an optimizer whose rate is not the `lr` of a group

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a moved none of an optimizer's state.

**How it shows.** An L2-SP optimizer keeps its rate in an attribute. Under either DiLoCo each sync moves its reference, and nothing is logged.

**Cause.** A reference is told from a working copy by its pull at a tiny rate, and the trial cannot find this rate.

**Tried.** [Setting the rate in every group before each step](reference-moves-if-the-trial-misses-the-rate.md) mended wrappers, but not this. Making every number tiny was not built: `Lookahead`'s `alpha` is one, so its slow weights would pass for a reference.

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_no_sync_moves_the_reference_of_an_optimizer_whose_rate_is_an_attribute`.
