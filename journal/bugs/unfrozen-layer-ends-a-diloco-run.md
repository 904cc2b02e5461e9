# Unfreezing a layer under DiLoCo ended every worker, each with a changed state

Subject: Training. Rank 3. Fixed.

**Found by** a model, from another system's bug report.

**How it showed.** A layer that was frozen when the adapter was made got a gradient, or came in by `add_param_group`. The inner optimizer stepped it, so each worker changed the replicated state in its own way, and none kept the group's.

**Cause.** The manual said that the trained parameters cannot change, but nothing enforced it. The state also held each frozen tensor's present `requires_grad`, so that flag alone changed it.

**Fix.** `commit` refuses such a parameter by name before the step, and the state keeps the flags that the run began with. The error advises freezing the layer after the adapter is made. With several ranks, a join had undone that freezing, and no longer does.

**Tests.** The last two in `tests/torch/schemes/test_frozen_parameters.py`.
