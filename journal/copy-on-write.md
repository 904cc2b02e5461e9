# A checkpoint of a streaming run is kept by copy on write

## Problem

A checkpoint is of one step, and its puller has no `apply`. The donors' pools hold a twelfth of the state each, so fewer than twelve
donors had to stay at the step until the last byte had gone. Trainers then run on for `overlap` steps, which is 13 s by default, and wait.
The real job's 27 GB take 12 to 17 s on the disks that we measured, at 1.6 to 2.2 GB/s, and minutes on slow links. A pull that would take
over 10 s began again, and had the donors copy the whole state into their free memory.

## Options

| design | why not |
| --- | --- |
| The puller follows the run as a holder does, and then saves. | It needs the whole state in memory, a port and a name of its own. Links and disk then work one after the other. |
| The puller fetches each part again whenever a sync has changed it. | The real job rewrites 675 MB a second. A slower link or disk never finishes. |
| The puller foresees which part syncs next, and fetches that first. | The same limit, and it guesses. |
| **Each donor copies a part just before an update writes it, if the puller still lacks it.** | |

These are by arithmetic. Only the last was built.

## Decision

A request to stay now names the shards that are still wanted. A donor whose state says exactly what each update writes may then
leave the step. Before each update it copies the wanted shards that the update will write, and tells the puller which it has copied.
The puller fetches those first, and the donors free them. So while the puller is faster than the syncs, a donor holds a few parts.
With a slower one it holds the difference, up to its budget or half of its free memory. Only then does an update wait, and only
until enough has been sent.

The puller checks the whole file against the step's root as before, so a fault in this bookkeeping costs a new try.
The donors still hash the step before they leave it. That holds up one sync, and no trainer unless `overlap` is shorter than the hash.
