# The length that Lightning's trainer told a program grew during the run

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A `LambdaLR` read `trainer.estimated_stepping_batches` at each step. With one worker the length grew from 16 to 20, so a linear decay ended at 20% of its peak, as at 22d16f27. Since [steps stay within an epoch](step-reads-the-next-epochs-samples.md), a worker that sat one out read another length than its peer, and both raised `NotReproducible`.

**Cause.** An epoch may take more steps than planned. To keep Lightning from ending it early, each worker raised `max_batches` whenever it had a batch, and the trainer computes its lengths from that.

**Fix.** `max_batches` stays as planned. During a run, Lightning's check for an epoch's end asks only whether the group has given out the last batch.

**Cost.** The connector uses one more private name of Lightning, which it checks at import. In an epoch that takes more steps than planned, `batch_idx` passes `trainer.num_training_batches`.

**Test.** `tests/torch/integrations/test_lightning_length.py::test_a_schedule_that_reads_the_trainers_length_ends_with_the_data` and `tests/torch/integrations/test_lightning_length.py::test_a_worker_that_sits_out_reads_the_same_length`
