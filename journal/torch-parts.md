# How a PyTorch state finds its parts

A rolling join needs `apply` to advance some parts while streams write the others. Users give us a model
and an optimizer, and nothing says whether that optimizer allows it.

## What a part is

| option | why not, or why |
| --- | --- |
| one for each parameter | A bias is a few KB, and 5,000 parameters would be 5,000 names in each scope. |
| one for each top-level module | It depends on how the model is nested: a `Sequential` in a wrapper is one part. |
| **runs of parameters of up to 8 MiB** | It goes by names and sizes alone, so a joiner with an empty optimizer, or with other parameters frozen, gets the group's parts. |

A part names the paths at which its optimizer state will appear, so it need not exist yet. Parameters that
overlap in memory share a part.

Many optimizers count each parameter's steps in a Python integer, and every plain value is common state.
Sending them as tensors would have changed the layout of every checkpoint. Instead the trial notes which keys
go up by one in a step, and a partial step adds that one for the parameters that it leaves out. Any other plain
value that changes for each parameter fails the trial.

## Whether it is separable

The trials of this entry were later [replaced by a table](no-optimizer-trials.md).

A list of known classes would leave out every third party's optimizer. Relying on the last check alone would
make each join with Prodigy pull the state twice. So two copies of the optimizer take eight steps on tiny
parameters of the model's ranks and dtypes. One is loaded through the joiner's own code, with noise where parts
have not arrived, and steps none, then one, two and three thirds of them. It must leave the noise alone, and match
the other's tensors and plain values after each step. Comparing plain values is what finds Prodigy: its
estimate differs at once, many steps before its weights do. The noise finds a `load_state_dict` that reads the
tensors.

The trial was checked against the truth, which was a forced rolling load of a small model, driven by hand. The
optimizers were twelve of `torch.optim`, prodigyopt 1.1.2, schedulefree 1.4.1, and pytorch-optimizer 4.1.2's, all
with default settings. Of 120, 24 could not be constructed or joined even as a whole, and were left out.

| | rolls bit-equal | does not |
| --- | ---: | ---: |
| passed the trial | 79 | 0 |
| failed it | 2 | 15 |

A trial of a stock optimizer takes 5 to 13 ms, once, on construction. It cannot see a coupling that begins at a
late step or at a large size. The join's last check does, and a test has such an optimizer.

A hook runs on the real model, so no copy can try it, and any hook makes one part. The commonest use of
`after_step` on weights is a moving average, so `Replica` keeps that itself.

## Loading

`load_state_dict` may copy or cast, and the copy would be of bytes that have not arrived. So after it, the
tensors whose buffers were handed out are put back in the optimizer's state.

`after_load` cannot run when the last part lands, since that part may be from a later step than the rest. It
runs before the first whole step, or when control returns to the loop.

## What a partial step costs

75M parameters, stock AdamW, 4 threads, the best of three on a busy machine, in ms:

| scope | none | a quarter | half | all |
| --- | ---: | ---: | ---: | ---: |
| dense | 6 | 37 | 56 | 132 |
| `Quantized(2)` | 3 | 38 | 74 | 120 |
| dense, clipped | 43 | 90 | 92 | 209 |

Whether the mean is finite follows from the extremes of the sum, or from the scales, so only the scope is
decoded. The norm has no such short cut if it is to keep its bits.

## Experts that wake

AdamW makes a parameter's state at its first gradient. With one expert waking every five steps, a join of fifteen started again each time,
and was then refused for lack of room to pull the state whole.

| option | verdict |
| --- | --- |
| Let a join carry on across layouts | Every shard's number changes, in the planner, the ledger and the donors' pools. |
| Make all state at the first step | A head that is never used would cost two copies of itself, in every program. |
| **Make all of it when the first parameter wakes late** | One join may start again, once in a run. |

A trial on tiny parameters decides whether zeros are what the optimizer would have made. NAdam, Rprop, Adafactor and SGD with
dampening fail it. It cannot see a state that depends on size, as 8-bit optimizers have, so only PyTorch's and our own are tried.

## A donor that swaps weights

A loop that validates averaged weights writes them through `.data`, and back before its commit. A joiner took them as parts. Of four
trials, three joins were refused with the blame on `apply`, and one joiner stopped at its first audit. Since audits hash in the
background right after each step, such a loop could also have had itself outvoted.

A `with` block that pauses the donor would be exact, but no existing program has it. `model.eval()` comes before the swap in some loops and
after it in others. So each capture samples 16 values of four parameters, the first and last among them, and a read waits while they
differ. All four trials then joined in parts. What the sample misses, the join's last check still catches. A GPU's parameters are not sampled,
since each look would wait for the device.

## What parts gain

A transformer joined one worker that kept training, seven times, over loopback on a busy machine of 32 cores
(`python benchmarks/adapter/torch_rolling.py`, and with `--inner-steps 4 --tokens 128`):

| | median join (worst), in parts | as one part | donor's shared memory, in parts | as one part |
| --- | --- | --- | --- | --- |
| `Replica` with AdamW, 1.8 GB | 0.45 s (3.3) | 0.32 s (4.5) | 0.26 GB | 3.74 GB |
| `DiLoCo`, 1.2 GB | 0.28 s (1.7) | 0.19 s (0.3) | 0.21 GB | 2.53 GB |

The worst joins waited for an update of 604 MB that was in flight.
