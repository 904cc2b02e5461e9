# `export --force` deleted a program's own `config.json`

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** For a plain module with a `config` attribute, the folder was refused, and with `--force` the file was
deleted in silence.

**Cause.** Any such model was noted as one whose folder must hold no other model's `config.json`.

**Fix.** Only a model whose `config` is one of Hugging Face is. Each file that is deleted is named.

**Cost.** None.

**Test.**
`tests/torch/test_export.py::test_a_programs_own_config_file_stays`
