# An average in an attribute was refused in bfloat16, over buffers, or over a container's layers

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the latest fixes, by a model. 028297a trained with all three.

**How it showed.** Both DiLoCos refused an AdamW that kept a moving average of the model, and never wrote it back.

**Cause.** [The trial](reference-in-an-attribute-is-refused.md) must see the attribute change, and bfloat16 rounded the change away. A module's stand-in had no buffers, and could not be iterated.

**Fix.** The trial ends with steps from weights that are NaN, which shows in whatever follows them. Stand-ins have their buffers, and are the same kind of container.

**Cost.** Twelve more steps of the trial.

**Test.** `tests/torch/schemes/test_inner.py::test_an_optimizer_may_keep_any_average_of_the_model_in_an_attribute`
