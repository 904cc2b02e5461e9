# The state of a program's own callbacks

A tool runs its hooks in its loop, and a worker's loop does not run for a step that it replays or has no batch for. So a registered count fell short, the checkpoints
of that worker held the short count, and a joiner began a large average from its own first weights. Notes carried 2 KiB to a joiner, and nothing else was shared.

The same bytes can mean the group's steps or this worker's batches, and no rule can tell which. So they now have one meaning: a registered state is the group's, and an object that is to differ is declared as `seeded`.

## A step with no batch

| option | fault |
| --- | --- |
| Load another worker's state at the next commit | The epoch's last checkpoint is written before that, and no commit follows a run's last step. |
| An empty step of the group, only to share the states | It is needed at the end of each epoch, and every count of steps would have to leave it out. |
| Call the hooks of that step by hand | Under Accelerate there are none. The program's own loop is the hook. |
| **Give the loop its last batch again, and throw the gradient away** | It costs one forward and backward pass on a worker that was idle anyway. The loop sees some samples twice. |

This is what DDP's sampler does. It is exact at any size, and nothing is sent. Only programs that have such a state are padded, so the others see each sample once, as before. The batch is loaded again,
since a program may change a batch in place.

## The group waits, and whoever missed a step is a joiner

The sections after this one describe the design before it, which left two wrong answers: a late worker kept a short state unless its bytes equalled another's, and a joiner began afresh past 768 MiB or behind NAT.
Both came from treating lateness as ordinary. A slow save made its writer late, so a late worker could not be overwritten, and a long fetch made a joiner late again.

Now a trainer with such a state asks its sidecar for a deadline of 600 s, which is DDP's default under NCCL. Only a fault then makes a worker miss a step, and that worker does what a joiner does.
The price is that a trainer that hangs in its hooks stops such a group for 10 minutes instead of 2.4 s, and [one that hangs in a step](bugs/hung-trainer-stops-shared-callbacks.md) for 30 s.

- Small states are still told with each commit. To fetch them too would have been one mechanism fewer, but they would be lost to a worker that wakes after the run's end, or whose only companion is behind NAT.
- A late worker keeps an entry only if the teller's was the same before and after the missed steps. The rule by entry that [failed before](bugs/callbacks-miss-steps-sat-out.md) kept what differed between the workers. This one takes both a sum and its count, since both changed.
- Large states are packed after the commit in which they were asked for, so both workers are at the same point of the loop. A state may therefore hold the model or its optimizer, which are loaded with the values that they already have.
- They travel in pieces of 16 MiB on the control link, and no longer in the description, which other joiners and rescue files also got.

| other way to carry them | why it was not built |
| --- | --- |
| A `transfer.Server` in the teller's trainer | It needs a second open port. |
| One piece in each of several empty steps | Every count of steps would have to leave those out, and the sampler would miss departures in them. |

The test was the one under [Large states](#large-states), on three cores of a busy machine, with one run of each size. No count fell short.

| state | the founder's longest step | the joiner's first step |
| --- | --- | --- |
| 10 MB | 0.14 s | 0.22 s |
| 100 MB | 0.55 s | 0.71 s |
| 500 MB | 2.6 s | 2.9 s |
| 1,200 MB | 6.0 s | 6.7 s |

Where no worker can give a state, a joiner is refused. A member is not, since it may be the only one that others can dial. Its checkpoints are marked instead, and the resume is refused, so no weights are lost for the sake of a count.
A worker that wakes in a later epoch is marked for one turn too. It must run its own epoch's end first, and the group's state has been through that already. To let its loop go on in the later epoch would leave the program's own `epoch` variable wrong.

## The earlier design: a step that was missed by being late

The plain rule would be to take all states from the worker that has missed the fewest steps. It was tried before, and [lost the best checkpoint](bugs/slow-writer-forgets-its-best.md): the late worker
is usually the one that has just written a checkpoint, and only it has noted the metric. So a late worker only fast-forwards. It keeps the first and the last state that each teller has told since
its own last commit. If an object's bytes are those of a teller's first, it loads that teller's last. This needs no guess at what the bytes mean, since the new state was made out of the old one.

A first version compared with any teller, and loaded the state that was kept for joiners. Over an epoch's end it loaded one commit after the comparison, and so [forgot what it had noted in between](bugs/late-worker-forgets-its-best.md).
Now it loads the last state of its loop's epoch at once, runs that epoch's end itself, and compares again at its next commit.

To load equal states was once undone, since a program that divides a local sum by a registered count then logs a wrong mean. Under the fixed meaning that count must be `seeded`, which is the upgrade step.

### The states that cannot be fast-forwarded

A large state is not told, and one that holds a value of this worker's own equals no other. Both stay short, with a warning. These options were weighed by reading the code, and none was built.

| option | fault |
| --- | --- |
| Prefer a writer whose hooks have run for every step | A slow save is what makes a worker late. The writing would pass to a worker that has not noted the best metric, which would overwrite the best checkpoint. After one slow save on each worker, none is complete. Under Accelerate and Lightning the program chooses who saves. |
| Refuse a save on a worker that has missed steps | That ends ordinary runs with slow saves, and loses the weights for the sake of a count. |
| Merge by entry | It gave [a mean of 1.25 for 2.0](bugs/callbacks-miss-steps-sat-out.md). |
| Give the loop one padded turn for each missed step | Counts are right at any size, but an average sees the newest weights each time. A turn takes as long as the group's step, so the worker is late again at once. |
| Tell a hash of each large state, and fetch it as a joiner does | Every worker reads the state at every step, and the fetch of 500 MB made a joiner late again. It does nothing for states that differ. |
| The group waits for each live worker in such a program, as DDP does | It is exact for slow saves and evaluations, at any size, and costs only time. It needs a deadline that the program's kind decides, and a worker that is cut off still misses steps. It is the present design. |

## Large states

This too is the earlier design.

| option | fault |
| --- | --- |
| Seeded state | Every worker copies it at every step: 274 ms for 28 ms with 100 MB. It also lacks the steps that a joiner replays. |
| Pieces in notes | 100 MB take 50,000 steps. |
| A longer gradient for one step | It passes through NAT, and the group waits for it by construction. But every worker needs room for twice the state, so one joiner could end them all. It was not built. |
| **Attach them to the teller's description when a joiner asks** | The joiner sits out about three steps. It must be able to dial the teller, and a description holds 1 GiB at most. |

One joiner came to a founder under Accelerate, on three cores of a busy machine, with steps of 0.06 s. Each size ran once, and a usual step took no longer with a larger state.

| state | the founder's longest step | the joiner's first step | steps by which its count fell short |
| --- | --- | --- | --- |
| 10 MB | 0.5 s | 0.8 s | 0 |
| 100 MB | 1.6 s | 2.4 s | 0 |
| 500 MB | 7.8 s | 13.0 s | 1 |

A large state is not read at each step, so there is nothing to compare it by, and a late worker keeps its own. A fetch that outlasts the group's deadline makes the joiner such a worker. To fetch again
would never end.

A joiner that could not get a state knows that. It then counts only the steps since, so a worker that has the state is preferred as the source for later joiners. If no such worker is left, they are warned too.
