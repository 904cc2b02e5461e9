# A `WeightAveraging` subclass's hook was shown a false step of its last update

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** A hook that acted after `super()` if `_latest_update_step` was the current step never acted. One that made each update itself was refused.

**Cause.** [The check for left-out updates](lightning-average-differs.md) set that step back for the whole hook.

**Fix.** It is set forward once the hook has asked `should_update`. In a run of size 1 the hook is not watched at all.

**Cost.** A hook that makes the updates itself has [an entry of its own](own-averaging-hook-refuses-joiners.md).

**Test.** `tests/torch/integrations/test_together.py::test_a_hook_sees_that_the_group_has_updated_its_average`
