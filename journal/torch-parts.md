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
