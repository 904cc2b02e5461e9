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

## Figures

The time of a checkpoint of 3B (12.4 GB) on `full`, by `python -m benchmarks.real --checkpoint`, in one run each on 32 cores of a Zen 3. The first machine's disk alone would take 5.6 s.

| | the last byte | in all | a donor's steps lost |
| --- | --- | --- | --- |
| copy on write | 13.4 s | 20.6 s | 0.68 s |
| and a stage of a 32nd of the state in place of 64 MB, and a thread that has the disk write meanwhile | 6.7 | 11.2 | 0.51 |

Those two changes were not timed apart. The bytes now pass in 5.2 s, which is the disk's speed. Before them come 1.4 s of round trips and the donors' hash.
After them the puller reads the file back twice, for its root (2.7 s) and for its checksum (1.4 s). The first now reuses its buffers, which was not timed there.
Two thirds of the lost time was in the stand-in optimizer, which shares the cores. A donor took 7 to 17 ms to copy a part, and after five syncs had nothing more to copy.

With real processes, a state of 54 MB and a slowed disk, a donor held 8 MB of copies while the disk was 1.7 times as fast as the syncs, and 25 MB while it was 0.6 times.
No step of 0.3 s took over 0.39 s, also with three pulls at once, or a donor that was killed or paused. Under a budget that the pool fills by itself, training waited as before.
