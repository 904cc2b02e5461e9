# The adapter's import rests on two private symbols of PyTorch

Subject: Training. Rank 4. Limit.

Found by a reading of the project's own record, by a model. A PyTorch without them fails on import. Python has no other way to [hold a
tensor's memory](../holding-memory.md), and going on without them would bring back a segfault.

The import now raises an `ImportError` that names the cause and the releases that work, where it was a bare `AttributeError`. No release that lacks them is known.

**Tried.** Three ways to hold memory without the symbols were put in the place of the real one.

| way | result |
| --- | --- |
| A reference to the storage | After `share_memory()`, a captured state of 64 MB read other bytes, with no error. |
| The same, marked as not resizable | The same. |
| `torch._lazy_clone` | That read was right, since the clone is a whole copy as soon as its address is taken. So every hash would copy the state. Five of the twelve tests in `tests/torch/test_memory.py` failed. |

**Outcome.** The refusal comes at the import, before anything has started.

**Test.** `tests/torch/test_limits.py::test_a_pytorch_without_its_private_symbols_is_refused_by_name` and `tests/known/test_adapter.py::test_the_adapter_runs_on_a_pytorch_without_its_private_symbols`.
