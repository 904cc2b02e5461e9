# The last worker keeps a batch that it was lent before that became a danger

Subject: Training. Rank 1. Open.

**Found by** an independent test of the clients, by a model. It is what is left of [a sample in two epochs' batches](fatal-sample-lent-in-two-epochs.md).

**How it showed.** Under either DiLoCo, one of a pair raises on a sample near an epoch's end. The other already holds the next epoch's batch with that sample, and dies too. That takes a data set
of few leases.

**Fixed in part.** The verdict on such a batch no longer waits for company. Its samples are spared in the step that records the departure, and so the lent batch leaves them out. In an independent test, by a model, with steps of 0.05 s on loaded cores, a streaming pair lost both
in 30 of 32 runs before and in 14 of 55 after. The author's own six runs had lost none, which was too few to show the race below. Plain DiLoCo with steps of 0.3 s went from 2 of 2 to 0 of 2. Ending the lease was not built, since that drops the worker's unsent work.

**Cost.** If the exception had another cause, and a replacement would have come in time, sound samples are now given up, counted and logged. With 202 samples that was so in 27 of 300 simulated
runs, for up to 7 samples, and with 2,000 in 1 of 100. If the survivor has trained on the lent batch and not yet reported it, [`skipped` is too high](skipped-counts-trained-samples.md).

**Also fixed in part.** Under streaming, a batch on which one of three had raised was lent to the second, and then the third left. Its samples are now spared in the step that records that. On three real processes, with the
leave timed for it, the last copy was lost in 4 of 4 runs before and in 0 of 4 after. On the sampler alone, with the leave at a random step within 28 of the exception, it was 19 of 100 and 0 of 100. With an unrelated
exception, the runs that gave up that sound batch rose from 44 to 63 of 100. In four real runs, two with a restore, `skipped` was exactly what each part lacked. Plain DiLoCo is left as it was: such a batch is among
the first of its round, so the verdict would come after the worker had trained on it.

**What stays.** The survivor may reach the batch before the departure is recorded. Plain DiLoCo with steps of 0.05 s lost both workers in 4 of 6 runs, before and after, within 0.5 s of each other.
The last worker also keeps a suspect of silent deaths that it was lent before its last companion went. Preemptions make whole leases of those, and sparing them
[gave up sound data in every such run](two-silent-samples-end-the-last-worker.md).

**Test.** `tests/worker/test_blame.py::test_the_last_worker_leaves_a_sample_that_has_raised_out_of_another_epochs_batch` and
`test_the_last_worker_leaves_out_a_batch_that_raised_and_was_lent_while_it_had_company` show the fixes.
`tests/known/test_blame.py::test_the_last_worker_gives_back_a_suspect_that_it_was_lent_while_it_had_company` is expected to fail.
