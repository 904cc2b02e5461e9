# The sampler records the parts that it counts

Under streaming a batch reaches the model one part at a time, and the sampler counts by part. Those counts lost their meaning when the parts changed, by a restore or by a new adapter.

| option | outcome |
| --- | --- |
| Take the least count of the old parts that a new one overlaps | This was the rule. It counted 36 of 240 samples twice. |
| Have a handover's drain train the half-carried batches | Not built. It helps no restore, and must wait for a busy worker. |
| Keep only the earlier numbers of parts | Not built. It cannot follow a change of the trained parameters. |
| **Record each cut, with the parameters' names and sizes** | Chosen. Any scheme can turn a batch's counts into ranges of its own values. |

A cut is one string, which is cheap to copy and hash. Earlier cuts that no batch refers to go at the next change of parts.

## A new adapter

A worker's own weights hold its unsent steps, and lack the syncs that landed after its last commit. A second `found` on the same adapter [adds those syncs](second-found.md). A new adapter has no access to them.

- A reference from the sampler to the old adapter would keep its outer state and its optimizer in memory.
- Adding the syncs on leaving would change weights that the program has just loaded.
- **So the sampler goes back instead.** Each lease comes with the state that it was read from. That state, with the lease counted as used, is what the worker's weights hold.

Checksums by parameter tell whether the model has those weights or the group's, so a new head or an unfrozen layer does no harm.
