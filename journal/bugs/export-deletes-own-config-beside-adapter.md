# `export --force` of an adapter or a wrapper deleted a program's own `config.json`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model, as a lead.

**How it showed.** A folder's `config.json` with a program's settings was deleted, for a PEFT model and for a module that holds a
Hugging Face model.

**Cause.** [The earlier fix](export-deletes-own-config.md) went by the model, and never looked at the file.

**Fix.** Only a file with a `model_type` and either a `transformers_version` or [`architectures`](export-leaves-an-older-models-config.md)
is taken for another model's.

**Cost.** None.

**Test.**
`tests/torch/test_export.py::test_a_programs_own_config_file_stays_beside_a_hugging_face_model`
