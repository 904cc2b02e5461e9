# A join's report left out the wait for the first batches

Subject: Views. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. Under streaming with a `Sampler`, `join` took far longer than `report.join_s` said.

The core's clock stopped before the adapter wrote the weights and waited for a lease. Both DiLoCos now add that time to the report, and so
to the metric, and log the total. `join` [no longer waits for the lease](join-waits-for-a-lease.md).

Test: `tests/torch/schemes/test_streaming.py::test_a_joins_report_covers_the_adapters_own_work`.
