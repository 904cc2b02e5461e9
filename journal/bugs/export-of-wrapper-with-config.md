# The export of a module that holds a model posed as that model

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** A Lightning module with a `config` attribute gave a folder that loaded as random weights.

**Cause.** Any `config` was taken for the model's own.

**Fix.** Only a model with `save_pretrained` gets a config. For a checkpoint of 028297a, the names are compared with
those of the model that the config describes.

**Cost.** None.

**Test.** `tests/torch/test_export.py::test_a_module_that_holds_a_model_does_not_pose_as_it`
