# A tensor in a model's `generation_config` kept a run from starting

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** `found` raised a bare `TypeError`.

**Cause.** The note for `export` turned those settings into JSON with no guard.

**Fix.** Tensors, arrays and ranges become lists. With anything else that JSON cannot hold, the run starts and warns that its
export will lack the file.

**Cost.** None.

**Test.**
`tests/torch/test_export.py::test_the_settings_for_generation_are_exported`,
`tests/torch/test_export.py::test_settings_for_generation_that_json_cannot_hold_do_not_stop_a_run`
