# `export --force` of a LoRA run kept an older model's `config.json`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** The folder loaded as another model, with logits that differed by 0.78, and no warning.

**Cause.** [A model's config was known by its `transformers_version`](export-deletes-own-config-beside-adapter.md), and this one had none.

**Fix.** A `model_type` with `architectures` marks one too.

**Cost.** A file with a `model_type` and neither of the two may be the program's own, so an adapter's export to that folder is refused.

**Test.** `tests/torch/test_export.py::test_a_models_config_with_no_version_does_not_stay_beside_an_adapter`
