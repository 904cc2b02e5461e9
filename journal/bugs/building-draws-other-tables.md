# Within `building()`, a joiner drew other random tables than the founder

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test, by a model, soon after the change that caused it. A projection that `nn.init.orthogonal_` filled had other values on the joiner, which trained with it in silence. A buffer that `normal_` filled stopped a handover to the same program. Two constructors that had worked on `meta` raised.

**Cause.** [The block](../values-on-meta.md) knew a draw by four functions' names, and the founder's weights had moved the generator on.

**Fix.** Whatever moves the global generator has no values, so the run's buffer is taken, and a plain attribute is refused by name. The block marks memory, and takes the values only when it ends. A first fix swapped single tensors at once. It missed a draw through `.data`, and broke `trunc_normal_`, which reads what it drew.

The block had also filled each weight that starts as `torch.zeros`, which took 5 GB for a layer of Llama 4. Those now get untouched pages. They still need their addresses for a moment.

**Test.** `tests/torch/state/test_building.py::test_only_what_follows_from_weights_or_their_generator_has_no_values`
