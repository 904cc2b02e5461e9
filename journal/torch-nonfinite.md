# A NaN on one worker, and gradients that never arrive

One NaN batch under DiLoCo went into that worker's Adam moments. Its distance was NaN in every later
round, so every round was skipped while the steps went on counting. With `Replica`, a worker that was NaN
for good stopped all learning in the same way.

## Where to stop it

| option | verdict |
| --- | --- |
| Leave the round out, and reset the worker | Needed as a last line, but one batch would cost 500 steps and the moments. |
| **Also check each inner gradient** | 5.0 ms for 25 million values on one core, beside 131 ms for their forward and backward pass at batch 64. On a GPU it is one more wait for each step, which was not measured. |

`Replica` makes the same check before it sends (4.8 ms), although the core checks a mean again: only the
adapter can see into a compressed gradient, and only it knows that an overflow is expected.

The header used NaN for a missing loss, which would now get a healthy gradient left out. It has a flag
instead.

## The loss scale

The step used to be skipped on any overflow. Now the finite gradients make the step, and all workers still
back off. A worker that is broken for good would then halve the scale at every step, down to 0, where every
gradient unscales to NaN.

| option | verdict |
| --- | --- |
| Back off only for a majority | A worker whose data needs a lower scale would never count. |
| Count each worker's failures in the state | The best rule, but it adds replicated state that old checkpoints lack. |
| **Stop at 1, and name the worker from there on** | The others go on, as if with no scaling. |

## Buffers

A NaN in BatchNorm's statistics does not touch the training loss, stays for ever, and is copied to joiners.
It can come with a finite gradient, so buffers are checked at every commit: 0.7 ms for 53 layers of 512
channels. Putting all seeded state back would also rewind a loader's position to the bad batch, so only the
spoiled values are.

## Gradients that never arrive

A CUDA graph writes into the tensors that were `.grad` at its capture, and `commit` takes those off.
Keeping them attached for everybody would hold a second gradient through the forward pass, and would step
unused parameters with zeros. Refusing the first commit that has no gradient would break loops that skip
an empty batch. So the error comes when the whole group has had none, or when an old gradient tensor is
seen to have been written. The remedy is one assignment in the loop. This was tested with stand-in writes
on a CPU, and not with a real graph.
