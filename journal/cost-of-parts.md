# A sync runs no Python for the other parts

## Problem

A sync carries one part, but [its cost grew with their number](bugs/each-sync-pays-for-all-parts.md), which by default is `inner_steps`.

**Method.** A lone streaming worker trains 3 million values in 300 tensors, with a pause of 60 ms between steps, or 150 ms for 10,000 parts. The figure is the processor time of its process for one of 100 steps.
It ran once each on three shared cores of an AMD EPYC virtual machine. Other load moved the figure for 100 parts between 11 and 19 ms, so only large differences count.

| core-ms for a step | 100 parts | 1,000 | 10,000 |
| --- | --- | --- | --- |
| 67e736cb | 17 | 89 | 527 |
| The medians are encoded once each, the screening reads their largest, and the unsent work is one array. These were timed together. | 13 | 20 | 53 |
| ... and a capture neither looks at the parts' tensors nor makes their views again. | 11 | 12 | 36 |
| ... and it builds no table of the tensors' names unless a value holds a tensor. This row ran in turn with the first. | 15 | 13 | 21 |

In a profile of 1,000 parts, encoding the medians had taken two thirds of the sync thread's time, and `Memory.renewed` a sixth. The unsent work had taken about 7 ms of each commit.

## Options for the medians

| option | verdict |
| --- | --- |
| Pack them into one value of bytes | An independent test, by a model, got 32 ms for 92. It changes the stored state, and with that the root of any older copy that a holder loads and encodes again. |
| **Keep each one's encoding, and splice those into the list** | Chosen. `codec.Listed` gives the bytes of a plain list, so checkpoints and handovers need no migration. |

## What is left

A sync still copies a few lists and tables with an entry for each part, and hashes the medians' 32 bytes each. Native code does that, in about 0.7 ms for 1,000 parts.
A state on a GPU still makes its store anew in each step, and a thin uplink still lists a round's open syncs. Neither was timed.
