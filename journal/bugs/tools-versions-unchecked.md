# No tool's version was declared or checked

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** `Trainer` raised `TypeError` on transformers 4.57 and 5.1.

**Cause.** The connectors override private names, and a renamed one would never be called.

**Fix.** Extras declare the tested versions as the lowest, and each module refuses at import if a name is missing. Older
releases were not installed and tried.

**Cost.** None.

**Test.** `tests/torch/integrations/test_trainer_alone.py::test_a_tool_that_lacks_an_overridden_name_is_refused`
