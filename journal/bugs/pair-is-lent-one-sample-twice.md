# A fatal sample can end both of a pair before either has a rescue file

Subject: Training. Rank 1. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** Near an epoch's end, the two workers' leases hold one sample, for two epochs. If it kills them silently and within a moment of each other, the run goes back to its last checkpoint. It takes a run of two with no holder, and a data set of few leases. It is what is left of [the batch that the last worker kept](last-worker-keeps-a-lent-fatal-sample.md).

**Cause.** Another epoch's batch is screened only against samples that are already suspect.

| option | what is wrong with it |
| --- | --- |
| Never lend a sample that the other holds | One lease can hold a whole small data set, so the second worker would get nothing, for good. |
| A rescue file before each batch that the other holds too | On such a data set, that is a file for each batch. |
| Put the batches that overlap in the quarantine | Up to 1,024 would count as dealt, and the order would change. |
| **Stop dealing at such a batch, but only during a source's first epoch** | It was chosen. A sample that a worker has been through is not fatal. |

Only the last was built.

**Fix.** While a source has a batch of its first epoch that no worker has been through, its stream stops at a batch that would put one of its samples in all workers' hands (`data/untried.py`). That holds for any number of workers, for leases and for batches that go by rank. A restore that skips or changes the sampler's settings begins another first epoch. A deal looks at samples only if that source has as many epochs in flight as there are workers.

**Cost.** Once for each source, a small group may wait until the first epoch's last batches are reported.

**Limit.** If the others go while all who are left hold the fatal sample, only a holder saves the run, as for [a single worker](last-worker-keeps-a-lent-fatal-sample.md). So it is if a change that the sampler is not told of makes a sample fatal in a later epoch.

**Tests.** `tests/data/test_untried.py`
