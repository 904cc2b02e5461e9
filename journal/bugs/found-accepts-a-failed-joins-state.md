# A run could be founded from what a failed join had left

Subject: States. Rank 2. Fixed.

**Found by.** Reading the code, by a model.

**How it showed.** A program that caught a join's error and then called `found` began a run from a mixture of its own bytes and the group's. The error said so, but only `StreamingDiLoCo` refused.

**Fix.** A join whose error says that the state is partly loaded marks it, as a failed restore does. `found` refuses it until a join or a restore has succeeded. Under PyTorch the mark is on the adapter, so a program may load the model's weights and wrap it anew.

**Test.** `tests/worker/test_api.py::test_no_run_is_founded_from_what_a_failed_join_has_left`
