# Two fatal samples can end every worker of a small group that nobody refills

Subject: Training. Rank 1. Fixed.

**Found by** an independent test of the fixes to the sampler, by a model, as a lead. It was reproduced on the sampler alone.

**How it shows.** Two of 12,000 samples kill their workers silently, and none is replaced. The run went back to its last checkpoint. Of 20 simulated runs, so many lost every worker:

| workers | holding 1 batch | holding 15 |
| --- | --- | --- |
| 3 to 5 | 20 | 20 |
| 6 | 2 | 19 |
| 8 | 0 | 9 |

**Cause.** A verdict costs three workers, or four to six with long leases. With three or four workers, the first sample leaves one, and in 156 of 160 runs, with exceptions or without, that one
died on a sample that nobody had met. No rule can prevent that. Otherwise the second batch has cost workers, but in a group
that has lost others, where [it is not taken for fatal](two-raising-samples-end-the-last-worker.md).

**Why no rule prevents it.** Take a wave of preemptions that hits the holders of the same two batches in the same steps. The survivor has the same updates as here, and the batches
are sound. Sparing it would [give up sound batches](two-preemptions-ban-a-batch.md) in every such wave, and with long leases many of them.

**Tried.** The last worker was spared more batches, on the sampler alone, with 4,000 samples and leases of 15. The last column is 20 runs on sound data, in which four of five workers were preempted.

| it is spared a batch that has cost | of 10 runs, lost all of 3, 4, 5 and 6 workers | runs that gave up sound samples |
| --- | --- | --- |
| two workers of a calm group, as today | 10, 9, 10, 10 | 0 |
| any two workers | 10, 8, 4, 6 | 20, with up to 152 of 2,400 |
| any worker | 10, 5, 1, 6 | 20, with up to 392 |

Neither ends the loss, and both make plain preemptions cost data, so neither was kept.

**Fix.** The last worker writes a [rescue file](../rescue-file.md) before its first batch alone. The samples can still end it, but the run goes on from that file, and loses only what was trained alone.

**Tests.** `tests/torch/test_rescue.py::test_the_file_is_whole_before_the_last_workers_first_batch_alone` and
`tests/data/test_quarantine.py::test_two_samples_that_kill_silently_leave_a_state_from_which_the_run_can_be_finished`
