# A restore is not a join

`restore` called the state's `load`, as a join does. So it refused another processor, another `clip_norm`, a new sampler or a
new average, to protect a group that no longer existed. And it took the saved optimizer whole, so a program that asked for a
rate of 1e-5 trained at 1e-3 and said nothing.

## Whose setting wins

A state dict does not say what is a choice. `lr` is one at step 0, and the scheduler's or `after_step`'s work from then on.

| option | verdict |
| --- | --- |
| The checkpoint's, as in plain PyTorch | The fault itself. |
| The program's | An unchanged program would jump back to its first rate, and a schedule that multiplies the last rate would stay wrong for good. |
| An argument that lists what to override | Whoever forgets it has the fault again. |
| **The program's, where it differs from what the saved run began with** | Right in both cases. It needs a record in the state: a few hundred bytes, encoded once. |

The record is replicated, and a joiner takes the group's, so a joiner that was started with another rate leaves no trace in a
checkpoint. After a restore it is the new program's.

The same rule was rejected for the plain values of a tree of arrays, and of `extra` objects. A seed drawn at start, or a scalar
weight initialised at random, also differs from what the run began with, and replacing it would lose trained state in an
unchanged program. Only a `Sampler` says which of its values are settings. An `extra` value that was built otherwise is logged.

## A new schedule

Replacing `T_max` in the loaded scheduler does not work: `CosineAnnealingLR` makes each rate from the last, so a finished run
stays at 0. Scaling the rate by the ratio of old and new fails for `eta_min` and for any change of shape. So the new scheduler is
played from step 0, which is right for any scheduler that depends on the step alone. The tests compare it with a run that had
that schedule from the start, for eleven changes. [Plateaus, functions and schedulers that count for themselves](new-schedules.md) need more.

## How it loads

A second load path would have repeated the checks and the placement. Instead the checkpoint's description is rewritten as this
program would have saved it, with new objects put in and dropped ones taken out, and goes through the join's load. A dropped
average is then never read.

Earlier checkpoints have no record, but hold more than expected: the probe's copy of the founder's settings, `initial_lr`, and
each scheduler's arguments. Only a rate under `after_step` or a plateau cannot be told, and it stays. `tests/stored/torch/` has
files from both earlier releases, written by their own code.

## What a checkpoint cannot hold

`DiLoCo`'s inner moments and `Quantized`'s remainder differ on every worker, and the new run may have another number of workers.
Keeping them means a file of twice the model for each worker, for state that every joiner already starts without.

The inference for checkpoints without a record, and the guess about buffers, have since been replaced by [an argument](restore-preferences.md).
