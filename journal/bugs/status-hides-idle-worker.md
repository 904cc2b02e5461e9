# `status` called a hung trainer healthy

Subject: Views. Rank 2. Fixed.

**Found by** an independent test, by a model. A streaming trainer added nothing for 25 rounds, and
`status` and the metrics showed nobody lagging.

**Cause.** Under either DiLoCo a thread commits for the trainer, so the group sees a member that
misses no step. Only the adapter's own notes say that it hangs.

**Fix.** Each adapter tells its sidecar whose trainers are overdue by those notes, and they count as
lagging. A standby has no such thread, so the command also asks a member that trains. Putting it in
the log's records lost, since that changes the protocol for a view.

**Cost.** One small message to the sidecar in each step. A standby's own metric
[now counts such members too](standbys-metric-misses-a-hung-trainer.md).

**Test.** `tests/torch/schemes/test_streaming.py::test_status_calls_a_hung_trainer_lagging_until_it_is_back`
