# An exported chat model never stopped

Subject: Connectors. Rank 1. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** It generated up to its limit, where the trained one stopped.

**Cause.** `generation_config.json` was not kept.

**Fix.** The founder notes it, and `export` writes it. For a checkpoint of 028297a, which lacks it, `export` names the
file to copy.

**Cost.** None.

**Test.** `tests/torch/test_export.py::test_the_settings_for_generation_are_exported`
