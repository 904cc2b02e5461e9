# A model on the meta device ended in a bare error

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** `Trainer` could not move it.

**Cause.** Each tool moves the model before the worker sees it.

**Fix.** All three refuse it by name. Giving it memory first lost: the worker could then not tell which buffers have no
values.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_model_on_the_meta_device_is_refused_by_name`
