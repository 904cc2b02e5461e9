# `found` replaced one rank's experts with another's

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Each of two ranks built its own experts, and gave them to `fully_shard` on a mesh of itself alone. After `found`, both had rank 0's.

**Cause.** The adapter accepted every parameter that FSDP2 manages, and took the ranks outside a parameter's mesh for copies. That holds along a dimension of tensor parallelism, but not among ranks that have samples of their own.

**Fix.** The constructor refuses a managed parameter whose mesh lacks some of those ranks. The state has one tensor for each name, so it cannot hold such experts. As one DTensor that is sharded over those ranks, which is how torchtitan and Transformers have them, they train as before.

**Test.** `tests/torch/ranks/test_meshes.py::test_experts_that_each_rank_has_under_one_name_are_refused`
