# A batch that was only kept from the last worker stayed out of every later epoch

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test of the fixes to the sampler, by a model.

**How it showed.** One of two workers raised `OSError` from its own logging, and was replaced only in the next epoch. Its batch was
left out of every epoch from then on. 028297a trained on it.

**Cause.** [Sparing the last worker](fatal-sample-outlasts-checkpoints.md) used the ban that is meant for proven killers.

**Fix.** Such samples are `spared`, in `worker/bans.py`. Fresh batches hold them again while two workers are present. A sample that
is then used is cleared, and one whose batch loses a worker is banned for good. At first that asked whether the trial was still on, but a worker is absent before it departs, which ends the trial. A test then lost
a worker in every epoch.

**Options that lost.**

| option | why |
| --- | --- |
| Forget the ban when a worker joins. | A fatal sample then kills one of the new pair silently, and the other tries it, since one silent death is most often a preemption. The same happens if the newcomer leaves again. |
| Lift it for the batches that are out on lease too. | They may have been trained on without the sample, which would then be lost and not counted. |
| Keep the batch open until company comes. | `epoch` and `done` would wait, perhaps for ever. |

**Cost.** A fatal sample can cost one more worker, though never the last. The sampler's state has two more fields, which older states get
as they are read. If company goes while such a batch is out, `skipped` can count a sample that was used after all.

**Test.** `tests/worker/test_blame.py::test_a_batch_that_was_only_kept_from_the_last_worker_returns_with_company` and
`test_such_a_batch_never_costs_the_last_worker_and_at_most_one_other`
