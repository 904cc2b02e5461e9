# `export` wrote weights that only their owner could read

Subject: Connectors. Rank 3. Fixed.

**Found by** a trial of the commands, by a model.

**How it showed.** `model.safetensors` had mode 600 beside a `config.json` of 644, so a server under another user could not load the folder.

**Cause.** safetensors writes a private temporary file, and renames it.

**Fix.** The file gets the mode of a new file in that folder before it takes its name.

**Test.** `tests/torch/test_export.py::test_the_weights_have_the_mode_of_any_new_file`
