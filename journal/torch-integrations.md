# Trainer, Accelerate and Lightning

Each tool steps the optimizer, the scheduler and the scaler itself, counts its own steps, and draws its own batches. A joiner replays steps
without the loop, so all of that must belong to `Replica`. A callback that only averaged gradients would leave a joiner at step 0, with the first batch.

## One core

`Group` takes the tool's loader apart, builds the `Sampler` and the `Replica`, and gives out one share at a time. A share is all the batches
that are accumulated for a step, so that a death hands all of them out again. Lightning takes the next share right after `commit`, because it
decides on validation then, and must know whether the epoch has ended. The other two take it when their loop asks for a batch, so that the loop sees
each step that it took part in.

| tool | hook | private names that it needs |
| --- | --- | --- |
| `Trainer` | A subclass with a callback | The methods that its module lists, and the counters of the logged steps |
| Accelerate | A subclass whose `prepare` gives a loader and an optimizer that follow the group | `_do_sync`, and its lists of prepared objects |
| Lightning | A `Strategy` | The loop's progress counters, its fetcher's length, and its calls of hooks |

## A schedule that ends with the data

A run of epochs has no fixed number of steps when workers come and go.

| option | fault |
| --- | --- |
| Plan for one worker, and move once in each step | Three workers end a third of the way through the schedule. |
| Plan for the founding size, and move once in each step | After a loss of workers the rate reaches 0 with data left, and `OneCycleLR` raises. |
| Move once for each contributor, as Accelerate does for processes | `warmup_steps` would mean other steps than it does under DDP. |
| **Plan for `size`, and follow the share of the samples that is used** | The rate stands still for a step now and then, in a smaller group. |

The plan is among the state's settings, so a joiner with another is refused before it can diverge.

## Short shares

An epoch's last share may have fewer batches than are accumulated. `Trainer` and Lightning step on a count of batches, and would then
step in the middle of every later share. `Trainer` is given empty batches, and Lightning's count is moved on. Each batch's loss is weighted by its samples, so a step equals a
plain one on all of its samples. The tests replay each run that way, and the weights agree to 0.001.

Lightning fetches one batch ahead from a loader that has no length, which is before the step that decides on it. So the loader has its planned length,
and the fetcher is then told to forget it.

## Checkpoints

[tools-checkpoints.md](tools-checkpoints.md) has how they are written and deleted. Under `Trainer`, the worker with the least name among those that had a batch for a step writes. Rank 0 would not do: when workers leave at the end,
two can hold it at one step. Lightning's `ModelCheckpoint` keeps its own list of files, which would be wrong on a worker that skipped
writing, so each worker writes its own.

## Not done

Workers of several ranks, DiLoCo and iterable data sets are not offered through the tools. Nothing here has run on a GPU.
