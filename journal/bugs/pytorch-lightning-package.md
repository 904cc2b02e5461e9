# The package `pytorch_lightning` called the strategy an invalid name

Subject: Connectors. Rank 3. Fixed.

**Found by.** An earlier test of the connectors, by a model.

**How it showed.** The error did not say what to change.

**Cause.** Its classes are copies of those of `lightning`.

**Fix.** The strategy passes that package's check of its class, and then names the import to change. A second strategy
would be another integration.

**Cost.** None.

**Test.** `tests/torch/integrations/test_lightning_alone.py::test_the_other_package_of_lightning_is_refused_by_name`
