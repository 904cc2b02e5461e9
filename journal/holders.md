# A holder is a standby whose state comes from the group's description

## The problem

A streaming run's state lived only in trainers, which need a model and PyTorch, and are the processes that crash and are preempted.
A cheap machine could not keep a copy, vote or write checkpoints. `outer/` already had streaming's `apply` without PyTorch.
Three things were missing: a state with no model behind it, a standby that is never promoted, and a way to read one step.

## How it learns the layout

A worker's parts must be known before its engine starts, and a holder has no model to derive them from.

| option | outcome |
| --- | --- |
| Work the parts out again from the tensors' names and sizes | It needs the adapter's rules for overlapping tensors and buffers, written a second time without PyTorch. A difference would show only as a join that cannot be taken in parts. Not built. |
| Let the engine take its parts from the first pull | Four classes keep them from their construction. Not built. |
| **The founder notes its parts in the state, and a holder fetches one description first** | It costs one more dial at the start. The note also declares that the run is a streaming one, so other runs are refused without a guess. |

The plain values are part of the root, so a holder must encode them to the trainers' very bytes. It decodes them with every type of the adapter's left
opaque, replaces the outer state's and the sampler's entries, and encodes them again. The codec gives one encoding for a value, so that is enough.

## A run that is recovered from a holder

`recover` gave the chosen survivor the new run's only rank, and a holder cannot give a gradient.

| option | outcome |
| --- | --- |
| Commit `None` for ever, as a coordinator does | It counts toward the group's size, which sets the outer momentum, and its instant answers shorten the trainers' deadline. Weighed by reading. |
| Do that until a trainer has joined, and then leave and pull again | If that trainer dies meanwhile, the only copy is in a process that follows no run. Weighed by reading. |
| **Start the new run with no rank at all** | A run whose only members are stable standbys already works so. It took one event, and one argument of the first view. |

## Frozen weights

A trainer's seals do not take a change of a frozen weight for damage, since its program may have made it. The holder first used the same seals,
and a test in which a frozen bit flipped then read that bit back. Nothing but the library writes to a holder, so its seals now own every part.

## Checkpoints

A checkpoint is of one step, and the storage may take minutes over it, or stall. The file has one witness, as that of `worker.save` has.

| option | outcome |
| --- | --- |
| `pull` from the holder's own address | It needs a second copy of a step while the holder moves on. Not built. |
| Stop applying, and queue the updates | This was the first design. The queue holds 750 syncs of a 7B model, or five minutes, so by arithmetic the storage needed 90 MB/s. On a slower one [decided steps were lost](bugs/slow-bucket-makes-holders-lose-steps.md). |
| Spill that queue to a disk | The holder would serve no joiner until it had caught up, and a stop would have to replay it all first. Weighed by reading. |
| Abandon the save when the queue is nearly full | Slow storage would never get a checkpoint. |
| Copy the whole state first | A boot disk may be slower than the bucket. |
| **Once an update waits, copy the unread rest from its end, until the copy meets the save** | The holder waits only for the faster of the two. It copies to spare memory, and else to a file with no name. |

Each copied piece is hashed, and the seals are checked before the state is let go. With no room anywhere the holder queues as before, and gives the save up
at three quarters of the cap. At first it finished the save and gave up its vote. In a load with 550 MB both such holders then never came back, since a repair needs the same room.
A trainer, and any last save, copies nothing, since that would take the disk's time from a save that races a notice.

## A load with failing storage

Three stable holders kept a state of 541 MB, and saved every 5 s: two to one folder of SeaweedFS, and one to a tmpfs of 2 GB. One streaming trainer synced 17 MB of
that state at every step. All were processes on three busy cores. Three faults came in turn:

| the bucket | the disk | for at least |
| --- | --- | --- |
| took no data | held each `fsync` and `fallocate` for 25 s | 450 steps |
| answered 503 | failed each `fsync` | 120 steps |
| answered 403 | was filled by another program | 120 steps |

The disk's first two faults were injected by strace into the saving thread. The trainer was killed in each fault, and its replacement had to join the same run, at the last step that any holder had seen decided, while the fault lasted. Afterwards both
stores had to restore at least the step that the holders had before their last two confirmed saves ahead of that fault. At the end the trainer was killed and the holders were stopped. Both stores then had to hold the
last decided step, with the same SHA-256 over their tensors.

| the holders had | commit | decided at each kill, and joined at | last step, in both stores | confirmed saves |
| --- | --- | --- | --- | --- |
| spare memory | 54d9bb01 | 541, 985, 1,439 | 2,103 | 76 |
| no spare memory | 9fc50e4d | 666, 1,714, 2,318 | 2,722 | 87 |
| none, and the bucket's two could write no large file | 9fc50e4d | 545, 1,005, 1,746 | 2,379 | 77 |

Each row is one run, and nothing was lost in any. The weights were not recomputed from the gradients, and only each store's current checkpoint was restored.
