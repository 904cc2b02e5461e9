# An inner optimizer's copies of the weights are declared

**Problem.** A sync writes to the model behind the inner optimizer's back. Master weights and Lookahead's slow weights must move with it, or they
[undo every sync](bugs/master-weights-undo-every-sync.md). L2-SP's pretrained weights must stay, or [the objective drifts](bugs/diloco-moves-reference-weights.md). All three are the same bytes.

The adapter told them apart by stepping copies of the optimizer on tiny parameters, up to thousands of times. That took 480 lines and some twenty fixes, and eight bugs were still open. The
trials misjudged optimizers that they could not step, called the program's functions, and once changed the real model. Looking for copies in attributes also read
every weight, which took 3.2 s at 7B on each join.

| option | result |
| --- | --- |
| More trials | Each fix moved the error. Slow weights whose pull has yet to come and a reference whose pull has yet to come behave alike in any finite trial. |
| Move everything that resembles the weights | A reference drifts, in silence. |
| Move nothing | Master weights undo the syncs, in silence. |
| Refuse every third party's optimizer until it is declared | Of 113 that could be stepped plainly, 96 keep no copy. It would refuse ordinary use. |
| **A table for known libraries, one argument for the rest, and a refusal of undeclared copies** | The other 17 fit in a table of ten lines. |

**Choice.** `weight_copies` maps a key or an attribute to `follow`, `reference` or `ignore`. Two meanings were not enough. A reference must be equal on all workers, so its digest is a setting
that a join and a restore compare. An average stays too, but rightly differs by worker. The digest is of the whole tensors, so it does not depend on the number of ranks. A reference that
the first step makes has no digest at the join, so it can only be declared as `ignore`.

**Finding undeclared copies.** This is still a guess, but a wrong "yes" costs one argument. It looks after each step, since a copy may be made late or filled late, and is nearest to
the weights just then. Each look walks the state's keys, and reads 256 values from about eight tensors under each key. So its cost does not grow with the tensors' size, and an optimizer with no state
has nothing read. The distance is measured against the weights' spread around their mean, and not their norm. Otherwise a preconditioner of ones would resemble a norm's gains, which begin as ones.

**When a look counts.** Looking for ever refused sound optimizers in two ways. A parameter that began as zeros equals its first update, so classical momentum was taken for a copy. And an average that starts from 0 nears the
weights after thousands of steps, which would have ended every worker at once. So no look follows a step that first spreads a uniform parameter, and a name whose tensors have changed between two looks without resembling the weights is not looked at again.
Most optimizers are thus left alone after three steps. An average from 0 that is later written back to the model is not noticed.

**Measured.** Building `StreamingDiLoCo` for a 6.7B model on `meta`, with a third party's optimizer, took 2.8 to 3.3 s at 3bb0b7c and takes 13 to 21 ms (three alternating runs each, on three cores of a
busy machine). With two tensors of state for each of its 290 parameters, a look after a step takes 3 to 7 ms. PyTorch's own optimizers are not looked at. The optimizers of `pytorch_optimizer` and four of `schedulefree` ran
150 steps with and without weight decay. Of those that can step plainly, 232 runs ended with no declaration, and only FTRL was refused.

**What it gives up.** The trials could see an optimizer that hides the weights in sums, as FTRL does. The table refuses that one by name, and an unknown one [once it has undone three syncs](bugs/own-ftrl-undoes-every-sync.md).
A flat vector is noticed if it begins with a group's first or last parameter. The table's entries for libraries other than `pytorch_optimizer` and `schedulefree` come from
reading published sources, and have not been run. A missing entry is a refusal that names the argument.
