# After a roll-back in one process, `found` added syncs that the worker had missed before

Subject: Training. Rank 2. Fixed.

Found by an independent test of the adapter, by a model. The new [ledger](streaming-loses-used-samples.md) caused it. The copies of the
parts that a paused trainer had missed outlived its worker, and the next life's first merge added their difference to the restored weights.

A reset of a part now drops its copy whether or not a worker lives. It costs nothing.

Test: `tests/torch/schemes/test_streaming_sampler.py::test_syncs_that_were_missed_before_a_roll_back_are_forgotten`.
