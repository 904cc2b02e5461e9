# A worker saves as it closes, and only a few write at once

## The problems

A notice of preemption is a SIGTERM to a whole process group, and often to a whole job. It kills data loaders too, so a tool's loop may end by any error, on any rank, and [nothing was saved](bugs/error-after-a-notice-saves-nothing.md).
And every worker wrote the whole state. For 160 workers and 27 GB, one shared file system had to take 4.3 TB [within the notice](bugs/save-outlasts-its-notice.md).

## Who saves after an error

| option | verdict |
| --- | --- |
| The connector calls `save` in an `except` clause | Every rank must make that call, and one may be in a collective that waits for the rank that has failed. An error from the worker itself has closed it already. |
| The first rank saves alone in that clause | It never gets there while it waits for a rank that has failed. |
| **The worker saves as it closes** | Chosen. Every end comes through `Engine._leave`, on whichever thread, while the state is still there. |

## Who writes

| option | verdict |
| --- | --- |
| The lowest ranks | A worker cannot tell that those have had a notice too. |
| Three turns for the whole run | The furthest step might wait behind an earlier one, and miss the notice. |
| A share for each worker | It needs a new format, and fails if any one is late. |
| **Three turns for each step** | Chosen. |

A writer after a notice creates a mark beside the checkpoint, which names its run and step. It waits while three others have marks of that step or a later one.
It is done once one of them has put in place a checkpoint with its very state or a later step, and with its revocations. Otherwise it takes a turn.
Marks that show no heartbeat for 2 s are deleted. A doubted state never waits.

In the test, three of ten workers write. So 160 that stop at one step write 81 GB. That is arithmetic, and no shared file system was timed.

## What it costs

- If each worker has a path of its own to the storage, a fast one may wait for three slow ones.
- If all three writers are killed, the next begin 2 s later.
- The checkpoint has the seeded state of whoever wrote it.
- A bucket has no marks, so there every worker writes.
