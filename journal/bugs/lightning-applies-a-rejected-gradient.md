# The group applied a gradient that Lightning's `optimizer_step` had rejected

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A module left out `optimizer.step()` on a spike, and its weights ended 3e7 away from Lightning's.

**Cause.** A share that ended with no step was committed with whatever gradient it had, as is right after a batch that is None.

**Fix.** If the share's last batch had its backward pass and no step followed, the worker commits no gradient.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_a_lightning_modules_own_choices_are_followed`
