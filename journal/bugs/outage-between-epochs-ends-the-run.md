# An outage of the storage between two epochs ended every worker

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the connectors, by a model.

**How it showed.** All raised `FileNotFoundError` at once. In the middle of an epoch they waited.

**Cause.** Each call of `batches` made a loader that had never read a sample, and such a one does not wait.

**Fix.** What was seen of a data set stays with the worker. Keeping the loader itself lost, since its processes would
miss what callbacks do to the data set.

**Cost.** None.

**Test.** `tests/torch/integrations/test_loaders.py::test_an_outage_between_two_epochs_is_waited_out`
