# A joiner ignored a stronger run that answered during its pull

Subject: States. Rank 2. Fixed.

**Found by** a model's reading of [an earlier fix](joiner-mixes-two-live-runs.md), which admitted it.

**How it showed.** Two runs trained apart, and a joiner had neighbors in both. The nearer answered first, and the joiner trained with it although the other had more proven members.

**Cause.** Runs were compared only until the pull began to write.

**Fix.** A run's first answer during the pull is weighed by the same rule. If it wins, the join begins again and asks for that run by name. If that run then refuses it, it chooses afresh. At first it did not, which an independent test, by a model, found. Each run is weighed once, or a passing fault could drive a long pull out of the right one.
A neighbor that is still silent when the pull ends counts as dead. To wait for it lost, since every join beside a dead neighbor would take a second longer.

**Cost.** One more pull when it happens, and nothing otherwise.

**Tests.** `tests/worker/test_late_run.py`, `tests/transfer/test_roster.py::test_a_run_that_answers_during_the_pull_is_weighed_once_by_the_same_rule`
