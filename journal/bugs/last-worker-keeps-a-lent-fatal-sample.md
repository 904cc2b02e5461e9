# The last worker keeps a batch that it was lent before that became a danger

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the clients, by a model. It is what is left of [a sample in two epochs' batches](fatal-sample-lent-in-two-epochs.md).

**How it showed.** Under either DiLoCo, one of a pair raises on a sample near an epoch's end. The other already holds the next epoch's batch with that sample, and dies too. That takes a data set
of few leases.

It also kept a suspect of silent deaths that it had been lent before its last companion went.

**Tried first.** The samples were given up in the step that recorded the departure, so that the lent batch left them out. A streaming pair then lost both workers in 14 of 55 runs, against 30 of 32.
But if the exception had another cause, sound samples were lost: in 27 of 300 simulated runs with 202 samples.

**Fix.** A lease ends when it holds a batch that would no longer be dealt to its worker, and the batch is [owed](../owed-batches.md). That costs the worker's unsent steps, which are trained again.
Before its next batch the worker also writes a [rescue file](../rescue-file.md).

**Limit.** The survivor can still reach the batch before the group has recorded the other's departure. It then has no rescue file, and the run goes back to its last checkpoint.
Before this fix, plain DiLoCo with steps of 0.05 s lost both workers so in 4 of 6 runs, within 0.5 s of each other. For a pair it took one sample in two epochs' leases at once, which [is now kept from happening](pair-is-lent-one-sample-twice.md).
It is also enough that the others go while a worker is on the fatal batch. An independent test, by a model, killed workers of groups of two to four on top of one fatal sample in 150.
Of its 18 runs, 6 ended so. In four of them the sample stalled its worker for 6 s before it killed it, and in two it raised just as the others were killed.
`tests/worker/test_rescue.py::test_a_batch_that_was_begun_with_company_costs_only_the_steps_since_the_last_checkpoint` shows the safe end.

**Tests.** `tests/data/test_quarantine.py::test_the_last_worker_gives_back_a_suspect_that_it_was_lent_while_it_had_company`,
`test_the_last_worker_leaves_a_sample_that_has_raised_out_of_another_epochs_batch` and
`test_the_last_worker_leaves_out_a_batch_that_raised_and_was_lent_while_it_had_company`
