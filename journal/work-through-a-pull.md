# A pull is a missed sync of every part

## Problem

A streaming worker that falls too far behind pulls the state again. It then started like a joiner. With a sampler its batches are dealt again, but without one
[its unsent steps were lost](bugs/pull-drops-unsent-work.md), although it was alive and its weights were sound.

A trainer already keeps its work through a sync that it misses. It keeps the part's old weights, and adds the group's move to its live ones. A pull differs in one way only:
the worker may never hear of the step that had its last offers. If they counted, the group's move holds them, and keeping them too would send them twice.

## Options

| option | verdict |
| --- | --- |
| Keep everything | Not built. An offer that counted unheard counts twice. |
| Drop the parts that had an offer under way | Not built. It needs no record, but loses a round of those parts in nearly every such pull, since a worker falls behind while it waits for a step. |
| Ask a member what became of the offers | Not built. The members drop old steps, which is why the worker pulls. |
| **Record each worker's last offer that counted, in the state** | Chosen. The answer comes with the weights that it is about, also after a recovery. |

## Decision

Before the first load of a repair, `Synced.set_aside` checks every part and copies its weights into `missed`. For each offer of the last step it works out the shift that a sync with no move
would give, which takes that offer out of the live weights. `Outbox.reloaded` then reads the record. An offer that has counted gets that shift, and any other becomes unsent work again.

Work is kept only if nothing speaks against it. Damage [that may have reached the model](bugs/repair-drops-all-unsent-work.md), a mismatch since the last step, a held offer, or a trainer that has gone on during the repair makes the worker start again as before.

`outer/counted.py` keeps 4,096 names, since a fleet's instances have ever new ones. It forgets the older half at once, and takes a forgotten name to have counted up to the latest of their syncs.
So a wrong guess drops an offer, and never repeats one. A run with a sampler keeps no record.

The inner optimizer still starts afresh, as after any pull.

## Plain DiLoCo

It already kept the work of a round that ended without it, by copying the old master weights. A pull now makes the same copy, and the same record says whether the work has counted, by rounds in the place of syncs.
Its state has no seals by part, so three facts keep damage out of an offer.

| fact | how it is got | what it stops |
| --- | --- | --- |
| The copy is what the model was given. | A checksum of the masters, at the start of each round. It guards a missed round too. | A flip in the masters would be subtracted, and so be sent as work. |
| The old state was right. | The group has not found it wrong, and it is hashed against its seal before the load. | A pull for being behind would overwrite a flip that the model was given, and hide it. |
| The frozen weights were right. | Their digests are equal before and after the load. | Steps that were trained on damaged ones. On several ranks, gathering the rows would also undo the load. |

If the old state was not right, no copy is made. But a repair that ends within the round brings back the very masters that the round began with. If they have the checksum, the model was given sound ones, and the work is kept.

Taking each check out makes a test fail.

## A damaged part

The first guess was that the old weights would have to be copied before every outer step, since one pass both finds a flip and overwrites it. That was wrong. The outer step works value by value, so a flip spoils only its own place.
If the worker's offer did not count, the old weights were copied anyway. If it did, the pass gives a shift that is right everywhere else.

So the seals remember the blocks that have failed, and nothing is done while none has. The values whose weight or momentum lies in such a block get no shift, and take the group's weights after the repair.

## Checks

The seeded stories of the books now require a sound worker's steps to arrive through any reload, and check at each step that none has arrived twice. On a real group, a worker took 12 steps and lost its news in the middle.
The parts had 6 to 11 of them before, and have 12 now, whether or not it had heard of its last offer. An outer state on a device takes the same path, and was not run through a pull.

Four processes also ran for 100 to 110 s at a time, while some were paused, killed or had a bit flipped. Under plain `DiLoCo` each step moved a weight of its own, and the outer optimizer counted how often that was offered.

| scheme | faults | result |
| --- | --- | --- |
| plain | 8 pauses that each ended in a pull, and a kill | Of 4,685 steps, only the killed worker's last 7 were lost. None counted twice. |
| plain | 15 flips in masters or frozen weights, 3 of them with a pause, and 5 kills | No step counted twice, and none that was trained on damage counted. The rounds took about two seconds, so repairs often came too late, and 476 of 7,108 steps were lost. |
| streaming | 20 flips, of which one came with a pause, and 3 more pauses | All 2,762 steps reached every weight once, but for a quarter of the weights, as much as 16 blocks hold. Those lost at most 36. |
