# An optimizer's step that found no memory ended its worker

Subject: Training. Rank 3. Fixed.

**Found by.** A model that read what the journal admits.

**How it showed.** Under `ulimit -v`, AdamW could not allocate a temporary. `commit` raised, and the worker closed, under all three schemes and in plain DiLoCo's outer step.

**Cause.** The step works in place, so after an error the state may be half a step on. To run it again would step some parameters twice.

**Fix.** The one operation that failed is run again, since PyTorch allocates before it writes. `torch/compat/patience.py` does that with a `TorchFunctionMode`, and waits as for any shortage.
[What is not a single operation](some-shortages-in-a-step-end-the-worker.md) has its own entry.

**Cost.** 3 µs a step. Where the kernel may refuse memory, which is under `ulimit -v` or `-d` or without overcommit, 50 to 80 µs more for each parameter tensor: AdamW on 300 tensors of 131,072 values took 124 ms for 100, on one core.

**Test.** `tests/torch/test_shortage.py::test_an_optimizer_waits_for_memory_in_the_middle_of_its_step`
