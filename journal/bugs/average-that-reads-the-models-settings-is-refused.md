# An optimizer with a harmless copy in an attribute is refused if its step fails in miniature

Subject: Training. Rank 3. Fixed.

**Found by** a reading of the code, by a model. 028297a refused none.

**How it shows.** The optimizer keeps an average or a reference in an attribute, and its step reads the model's `config`, runs the model or looks parameters up by `id`. Both DiLoCos refuse it by name when they are made. So they do if no step touches the copy.

**Cause.** Without a trial, such a copy looks like master weights that would undo each sync.

**Tried.** [Buffers and containers](average-in-an-attribute-is-still-refused.md) were given to the stand-ins. Other attributes were not, since a copy of a module could call on other ranks. Accepting what is not tried
[loses the training in silence](lora-hides-master-weights-in-an-attribute.md).

**Fix.** The trials are gone. Each copy of the weights is [declared or refused](../weight-copies.md).

**Test.** `tests/torch/schemes/test_weight_copies.py::test_an_optimizer_that_keeps_an_average_may_read_the_models_settings`.
