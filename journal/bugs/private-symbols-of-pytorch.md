# The adapter's import rests on two private symbols of PyTorch

Subject: Training. Rank 4. Open.

Found by a reading of the project's own record, by a model. A PyTorch without them fails on import. Python has no other way to [hold a
tensor's memory](../holding-memory.md), and going on without them would bring back a segfault.

The import now raises an `ImportError` that names the cause and the releases that work, where it was a bare `AttributeError`. Running without the
symbols is not offered: each other way in that page either misses `share_memory()` or refuses a `resize_` that works today.

**Outcome.** The refusal comes at the import, before anything has started.

**Test.** `tests/torch/test_limits.py::test_a_pytorch_without_its_private_symbols_is_refused_by_name` and `tests/known/test_adapter.py::test_the_adapter_runs_on_a_pytorch_without_its_private_symbols`.
