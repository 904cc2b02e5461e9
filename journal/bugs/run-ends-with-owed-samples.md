# A lone survivor's run ends without the batches on which others died by chance

Subject: Training. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a model's audit of the tests. Three that were named "cost no sample" pass with 4 or 12 samples owed.

**How it shows.** Two of three workers are preempted while they hold the same sound batch. The survivor's sampler is then `done` with that batch logged and in `owed`. It is trained on only after a join, or a restore with company.

**Cause.** The survivor holds the last copy, and is spared a batch that may have ended the others.

**Why it must stay.** Two workers that are killed by chance on a batch, and two that the batch kills, give the survivor the very same updates. So any rule does the same in both cases.
If it tries the batch, a fatal sample ends the last copy. If it waits for company, the run may never end. What is left is to end, and to keep the batch in the checkpoint.

**Tried.** The survivor got the owed batches once nothing else was left, just after it had written a rescue file. Three real workers ran 2,000 samples, and two were killed on one batch.

| the batch | as today | tried at the very end |
| --- | --- | --- |
| is sound | The last checkpoint is saved, with 4 samples owed. | It is saved, with none owed. |
| is fatal | The same. | The survivor dies before the program's last save. Only the rescue file is left. |

That file is in the temporary folder of a worker that has just been killed, and goes with its container or machine. So the attempt stakes all training since the last checkpoint on one batch, and was not kept.
[The design entry](../owed-batches.md) has the earlier attempts.
