# A joiner ended with its own average under `EMAWeightAveraging`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** Its final weights differed from the others'.

**Cause.** The callback's average began when each worker did.

**Fix.** The average is an `extra` object, which `after_step` advances. Validation borrows its tensors, since the
callback's swap of values would change what donors serve. The worker leaves before the last copy. Refusing it lost,
since it works on a lone worker.

**Cost.** A state with `after_step` is not divided into parts for a join. An average over epochs takes an epoch in
before its validation, and Lightning's after it.

**Test.** `tests/torch/integrations/test_together.py::test_a_joiner_ends_with_the_same_model_under_lightnings_callbacks`
