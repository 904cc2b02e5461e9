# No check runs the program's optimizer

**Problem.** Four checks stepped a copy of the optimizer of `Replica`, or of `DiLoCo`'s outer one. A copy is not isolated: its `step` can write a global, and PyTorch calls the global step hooks for it.
Leaving out the optimizers that hold a function of the program's was [one more guess](bugs/replicas-checks-call-the-program.md).

| question | the trial | now |
| --- | --- | --- |
| Can it step some parameters without the others? | Two copies, eight steps | Yes, unless a table or `probe=False` says no. The join's last check catches a wrong answer. |
| Does a state of zeros equal no state? | Two copies, four steps | A table of 12 classes. |
| Does a new setting need state that the checkpoint lacks? | A copy, two steps | A table of three settings. |
| Can it step on one gradient, and can its state be sent? | A copy of the whole model | A table, or else the run's first three real steps. |
| Does this machine give the group's bits? | A copy, three steps | A new optimizer of PyTorch's or Swarmfill's class. PyTorch's AdamW stands in for any other. |

The tables were taken from one last run of the trials over PyTorch 2.13, pytorch_optimizer 4.1.2 and schedulefree 1.4.1. A test rolls every optimizer of the first two that can be built with its defaults
and is given parts, over 80, and compares the bits. The entry for dadaptation was not run: it follows from pytorch_optimizer's versions of the same methods.

## Parts for an unknown optimizer

| option | result |
| --- | --- |
| One part, unless it is declared | Every program's own optimizer would lose its parts. Its donors would need 3.74 GB for a state of 1.8 GB, where they need 0.26, so joins that worked could be refused. |
| **Parts, unless it is declared** | 81 of 96 optimizers [allow them](torch-parts.md). With the rest, a join pulls the state up to three times, until the program passes `probe=False`. |

Three things had to change so that a wrong assumption costs only time.

- An optimizer may raise when some parameters have no gradient. In a partial step that is now logged, and the last check judges the result.
- The trial found which plain values count steps. Now each integer in a parameter's state does, unless it has the name of a setting, as SOAP's `precondition_frequency` has. Plain values are compared in the last check.
- A `load_state_dict` may work something out from tensors that have not arrived, and keep it where no root sees it. So it is called again once they have.

## The check that stays

Without the hardware probe, a joiner on another processor pulls the state several times, and then stops with an error that cannot name the cause. No table can say which machines agree, since that depends on the kernels,
the threads and the flushing of subnormals. So the probe stays for the classes whose code is not the program's. It builds a new optimizer from the groups' settings, and calls its `step` beneath PyTorch's hooks.

At first any other class was left to the roots, with a warning. A test joined two workers with other bits to a lone founder, and under load the founder stopped in 3 of 10 runs, because
[a skipped step had counted as proof](bugs/skipped-step-proves-a-joiners-apply.md) of a joiner's `apply`. So PyTorch's AdamW now stands in for such a class, and other strides than the group's are refused.

**Cost.** A third party's optimizer that does give the same bits on unlike machines, or in another memory format, needs `probe=False`. One that differs where AdamW does not, as in a matrix product, is left to the roots.

A schedule-free optimizer's `eval()` still runs on a stand-in that holds copies of the parameters. That is no trial: it runs once, when the program calls it.

**A wrong guess.** `torch.optim.Adafactor` and `Muon` were taken to count as PyTorch's own. Their module is `torch.optim` itself, which a test of the prefix had missed, so they had been treated as a third party's.
