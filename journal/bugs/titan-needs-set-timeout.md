# Outside the example, every torchtitan worker died after its first step

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** With PyTorch 2.13 and without the example's stand-ins for a CPU, the worker raised `AttributeError`, with `found` used up and no checkpoint.

**Cause.** torchtitan 0.3.0 calls `torch.distributed.set_timeout`, which is new in PyTorch 2.14. The example supplied an empty one, and only where there is no
accelerator.

**Fix.** The connector supplies PyTorch's `_set_pg_timeout` under that name, on any device. The example calls the same function, for torchtitan's own trainer.
Its other stand-ins replace the accelerator, or what a CPU and gloo lack. No GPU has run this.

**Test.** `tests/torch/connectors/test_starts.py::test_torchtitans_loaders_each_open_the_data_set_and_its_first_step_needs_no_shim`.
