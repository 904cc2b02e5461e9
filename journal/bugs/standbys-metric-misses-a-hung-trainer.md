# A standby's metric `lagging` left out members whose trainers hung

Subject: Views. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](status-hides-idle-worker.md), which admitted it.

**Cause.** Only the sync thread told the sidecar whose trainers were overdue, and a standby has no such thread.

**Fix.** Each `apply` tells it, a standby's and a holder's too. That was already so at 784a3c2d, but it had no test, and the earlier entry was out of date.

**Cost.** One small message to the sidecar in each step.

**Test.** `tests/torch/schemes/test_streaming.py::test_a_standbys_metric_counts_a_hung_trainer_as_lagging`
