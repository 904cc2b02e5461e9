# `Replica`'s checks of an optimizer called the program's functions

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** The probe for mixed hardware and the trial for parts step copies of the optimizer. A copy shares any function that the optimizer holds, so making the `Replica` called it, and it could change the founder's model.

**Fix.** No check runs the program's optimizer any more: see [the design](../no-optimizer-trials.md). A first fix left out only the optimizers that hold a function of the program's. It missed a `step` that
writes a global, and PyTorch's global step hooks.

**Tests.** `tests/torch/test_ordinary.py::test_no_check_of_an_optimizer_calls_the_program` and `tests/torch/test_ordinary.py::test_no_optimizer_steps_while_an_adapter_is_made_joined_or_restored`
