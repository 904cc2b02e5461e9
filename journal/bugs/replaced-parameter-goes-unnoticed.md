# A Parameter that a member replaced went unnoticed

Subject: Training. Rank 2. Fixed.

**Found by** a model, in a test of [the rule for changes](../one-rule-for-changes.md).

**How it showed.** After `found`, a loop called `load_state_dict(..., assign=True)`. The model computed with the new Parameter, which no step trained. Checkpoints held the old one. Nothing raised.

**Cause.** The adapter finds the Parameters once, and looked for a replaced one only as a worker entered. The old tensor had not changed, so its seal held.

**Fix.** `commit` and the end of an `editing` block raise `NotReproducible`, if a name that had a replicated Parameter has another. They walk the model only after some module has registered a parameter or a child, so an ordinary step pays nothing. A Parameter that only moves to another name, as in pruning, passes.

**What is left.** A write straight into a module's private `_parameters` calls no hook.

**Test.** `tests/torch/test_editing.py::test_one_that_stays_replaced_is_refused_since_the_group_keeps_the_old`
