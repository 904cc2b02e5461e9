# A sampler for workers that step alone

The sampler dealt by rank, for one step of the group at a time. A streaming trainer runs ten steps ahead of the group, and a DiLoCo
joiner now arrives in mid-round, so neither can know its batch from a rank.

| option | why not |
| --- | --- |
| Ranks past the end for latecomers | It serves plain DiLoCo only. |
| Two deals in flight, settled in turn | Every worker must change deals at one step, which a slow one does not reach. |
| **Each worker holds a lease, and reports how far it has come** | |

Leases are replicated. Fresh batches are held as runs, since 160 workers with 500 each would otherwise be 80,000 entries, copied every
second. A settled lease is put in the form of an ordinary step, so the rules for bad data are the same code.

## When a streaming batch is used

It reaches the group over a whole round, one part at a time, so a death always leaves some batches half sent.

| used when | after a death |
| --- | --- |
| Its worker has reported it | A round's batches count half on average. This was the first choice, and it [broke the promise](bugs/streaming-loses-used-samples.md). |
| Every part has carried it | They are trained on again, and count 1.5 times on average. |
| **The same, and a batch that is dealt again counts only in the parts that lack it** | They are trained on again, and count once. |

The report goes with or before any offer that holds the batch. A worker that is dropped may have trained on batches that are
now another's, so its thread sends no offer under the old lease, and its trainer starts again from the synced weights.

At the end of the data, workers go on with no batch until no part has anything left to send. Otherwise the last round would be half
lost in every run. Such steps are not timed, or an idle worker would set the pace.
