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

The inner optimizer still starts afresh, as after any pull. Plain `DiLoCo` is unchanged.

## Checks

The seeded stories of the books now require a sound worker's steps to arrive through any reload, and check at each step that none has arrived twice. On a real group, a worker took 12 steps and lost its news in the middle.
The parts had 6 to 11 of them before, and have 12 now, whether or not it had heard of its last offer. An outer state on a device takes the same path, and was not run through a pull.
