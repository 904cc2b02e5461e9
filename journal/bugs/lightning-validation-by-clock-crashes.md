# Lightning's validation by the clock crashed every worker

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a time as `val_check_interval`, each raised `AttributeError` once the group had formed.

**Cause.** Lightning sets that attribute only for a number.

**Fix.** It is read with a default.

**Cost.** None.

**Test.**
`tests/torch/integrations/test_lightning_alone.py::test_lightnings_options`
