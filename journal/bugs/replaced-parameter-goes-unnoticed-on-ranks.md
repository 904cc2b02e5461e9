# Under several ranks, a replaced Parameter stopped training in silence

Subject: Training. Rank 1. Fixed.

**Found by** an independent review, by a model.

**How it showed.** With two FSDP2 ranks, 40 commits counted after `load_state_dict(assign=True)`, while that layer never moved. One process [raises](replaced-parameter-goes-unnoticed.md).

**Cause.** The check looked at the adapter's whole model, which is a shadow of the program's with parameters of its own. A Parameter that `after_step` replaced was even put back without a word.

**Fix.** Each rank makes the same check on the program's own model, and sends the result with its `commit`. If any has found one, every rank raises `NotReproducible`, and the worker leaves.

**Test.** `tests/torch/ranks/test_changes.py::test_a_replaced_parameter_ends_the_worker_as_it_does_one_process`
