# `add_param_group` in `after_step` ended every worker of several ranks

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. Only rank 0 ran the hook or a load, and the other ranks zipped their groups with
its groups.

Rank 0 now sends each group's parameters by name after a hook or a load, and a `LambdaLR`'s added functions by their place. Cost: those
names, at each step of a program that has `after_step`.

Test: `tests/torch/ranks/test_changes.py::test_ranks_follow_what_after_step_changes`.
