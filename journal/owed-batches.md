# A batch that the last worker is spared is owed

**Problem.** A lone survivor must not try a batch that may have ended the others. The sampler gave such a batch up, so an unrelated exception in a pair, or two
preemptions in a group of three, lost sound samples. Later epochs put them on trial again, which took four fields of state and caused two further bugs.

| option | result |
| --- | --- |
| Let the last worker try everything. | No sample is lost, but 103 of 292 tests failed or timed out, nearly all because the last worker died. |
| Keep the batch open until company comes. | `epoch` and `done` may wait for ever. |
| Hold back every later batch that shares a sample with it. | With batches of 256 among 60,000 samples, two thirds of each later epoch would wait. |
| **Keep it open, do not wait for it, and move its samples out of later epochs' batches into owed ones.** | A wrong guess costs only time. The lone worker trains on everything else. |

An owed batch does not count for `epoch`, so that never goes back when the batch is dealt at last. It counts for `done` whenever it could be dealt.

A batch's samples are now fixed when it is lent. When a lent batch has become a danger, because its worker is left alone or a sample in it is banned, the lease ends.
That replaces the bans that changed a lease under its trainer, and makes `skipped` exact.

## A count in place of the odds

A batch was convicted when the group's recent deaths would explain its losses less than once in a million times. A conviction still gives samples up, so it may not become careless.

| rule | sound data under preemption | workers that a fatal sample cost, at 0.05%, 1% and 5% of workers preempted in a step |
| --- | --- | --- |
| The odds | No loss in 1,500 runs of mixed faults. | 3.2, 4.0 and 5.8. With leases of 15: 5.0, 10.2 and 13.1. |
| Three deaths in a row, with no other death between them | 3 of 120 such runs lost samples, and after 14 of 30 waves the survivor was spared sound batches. | Not measured. |
| Three deaths, and one more for each other recent death | No loss in 120. | 3.6, 10.8 and 14.7. With leases: 5.3, 10.3 and 11.3. |
| Three deaths, and one more for each doubling of the others | No loss in 1,500, but 2 of 100 with leases of 15 and 5% preempted in a step. | 3.5, 6.3 and 8.1. With leases: 5.4, 8.1 and 8.3. |
| **By doublings where the worker held few batches, and by each death where it held many** | No loss in 1,500, nor in 100 with those leases. | 3.5, 6.3 and 8.1. With leases: 5.4, 10.2 and 11.1. |

The costs are means of 20 runs of three to eight workers that were replaced, on the sampler alone. A silent death counts half if its worker held more than four batches, so five convict under DiLoCo.

The wrong guess was that a plain fixed count would do once sparing lost nothing. It does not, because the verdict itself cannot be undone. The count costs a few more workers than the odds where
preemptions are very frequent and each worker holds one batch, and there workers are replaced all the time anyway. It needs no count of dealt batches.

## No owed batch of one

The samples that are moved out of a later epoch's batches gather one by one, so a worker that joined at the wrong moment got a batch of one. BatchNorm refuses that, which ended the newcomer and made
the sample look fatal. The first batch of an epoch with an owed sample therefore waits whole until a second sample is found, or the epoch has no fresh batch left. Taking a sound sample along was the other option, but
it makes more samples owed in each epoch. An independent test, by a model, found this.

## Samples that 3bb0b7c had spared

That release kept only their indices. So each becomes owed once, under the last complete epoch's number, and for every part. Of 900 states recorded from random streaming runs, 160 had such samples.
In 5 of those, some parts had carried up to eight of them already, and so got them a second time. Leaving them skipped would lose them instead. Every other sample of the 900 reached each part exactly once an epoch, or was counted as skipped.
