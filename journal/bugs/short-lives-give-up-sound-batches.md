# Workers that lived for less than a lease made the sampler give up sound batches

Subject: Training. Rank 1. Fixed.

**Found by** [a test of a fleet's state](../fleets.md), by a model, and reproduced by another.

**How it showed.** While workers were killed about as fast as they got through a lease, sound batches were skipped for the rest of the run. Each was logged and counted in `skipped`.

**Cause.** A silent death counts against every batch that its worker held. Those go to the end of a proven worker's lease, so if that one dies soon too, nobody ever reaches them.
Sixteen such deaths convicted a batch. Fewer did once every death was on a suspect, since the group then looked calm.

| option | what is wrong with it |
| --- | --- |
| A higher limit | If lives are short enough, the chance of each further death is nearly 1. |
| Blame only the first batches of a lease. | Plain DiLoCo reports once in a round, so a fatal batch may be anywhere. |
| Try suspects at the front of a joiner's lease, and count those deaths. | A machine that dies on any data would convict them. |
| Never count the death of a young worker. | All are young when a run begins, and a fatal batch keeps its victims' successors young. |
| Count those deaths, except in a spell of them. | It was chosen. |

Only the last was built.

**Fix.** A death is early if its worker had been through fewer than four leases. Once the early deaths outnumber the others by six, they count against no batch. An exception, a hang, or a death with at most four batches in hand counts as before.
Each such death doubles the batch's wait, up to 1,024 steps. So if the batch is what ends the workers, they get old enough to convict it. During a spell, joiners get suspects too, at the front of their leases.

A time limit showed a second cause. The first suspect always went to the first worker, which is the oldest, and so the next to die. A batch with three deaths now goes to another. Without that change, six workers that each lived for six rounds still lost 10 batches in 300 rounds.

**Figures.** The real lender ran with leases of 12 to 18 batches, and each dead worker was replaced at once. Lives were drawn from an exponential distribution, or were within a fifth of their mean. Each cell has the batches that were given up under those two, in one to three runs.

| workers | mean life in leases | before | now |
| --- | --- | --- | --- |
| 2, streaming | 0.7 | 31 and 308 | 0 |
| 4, streaming | 0.3 | 233 and 0 | 0 |
| 4, streaming | 1.2 | 2 and 379 | 0 |
| 12, streaming | 0.7 | 30 and 291 | 0 |
| 4, in rounds | 0.5 | 142 and 864 | 0 |
| 12, in rounds | 1.2 | 0 and 18 | 0 |

The most spans in quarantine fell too: among 12 streaming workers from 1,403 to 361, and in a pair from 529 to 461.

**Cost.** Right after a spell, a sample that kills silently cost 17 and 18 workers in two runs, against 16 and 15. The state has one number more for each worker whose lease has ended once.

**What is left.** The first five early deaths count, since a fatal batch looks the same. Three that all hit one batch of a short lease, or five of a long one, with hardly a death elsewhere, start [a trial](../trials.md) of it.

**Tests.** `tests/data/test_short_lives.py`
