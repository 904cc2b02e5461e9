# The run records its inner optimizer, rates and schedule

Five labs each start their own workers, so a wrong rate is likely. The screening [sees only sizes](bugs/screening-sees-only-sizes.md): a sevenfold rate counted in full, and
[a majority with a far too low one](bugs/low-majority-holds-back-the-sound.md) held back the sound worker. [Three earlier guards](wrong-rates.md) tried to work out which rate was right, from the workers that were present, while they trained.
This one decides nothing. The state holds the founder's `Recipe`, and a newcomer that differs is refused before its load writes anything. A member is never refused, so no fault can end a sound worker.

The options below were weighed by reading, unless a figure is given.

## Declaring a difference

| option | result |
| --- | --- |
| One flag that excuses the worker | After a change of rate by restarts, every worker would have the flag, and none would be checked. |
| A second flag that replaces the record | It stays in the program. A lab that restarts an old copy would put the old rate back, and a typo would become the run's. |
| The second flag names the digest that it replaces | It is safe, but the owner must first be refused to learn the digest. |
| **`inner_differs`, and an `inner_revision` that replaces only a lower one** | All labs run one changed program. The first to join replaces the record, and the rest are compared with that. |

A handover may name any worker as founder. One that has `inner_differs` therefore leaves the record alone, or all the others would be refused. A new run with such a founder has no record until another worker trains.
Any other founder's own revision is recorded, even if it is lower, so that a handover in the middle of a change does not shut out those that have made it.

The record changes in `apply`, from a worker's note, so holders follow it. That limits it to digests: it takes about 120 bytes, and an error can give the rates and the span of steps, but not a schedule's values.

## Comparing schedules

| option | result |
| --- | --- |
| Their classes and state dicts | A `LambdaLR`'s function is not in them, and a scheduler that has been stepped differs from a new one. |
| [A digest of the function's code](../src/swarmfill/torch/state/functions.py) | It differs between Pythons, and for an equal function that is written otherwise. |
| The rates at the step of the join | Two lengths agree during a warm-up, and two cooldowns for nearly the whole run. |
| The rates at every step, while training | It would end members in the middle of a run, as an earlier guard did. |
| Play a copy | A cosine takes 2 to 4 µs for each step, so about 10 s to step 4 million. |
| **Ask a copy for 32 steps in each doubling** | For two groups it takes 3 to 4 ms in the constructor, and 0.5 ms in the join. For 291 groups it takes up to 140 and 13 ms. A difference that lies wholly between two such steps, at most 3% apart, is missed. |

PyTorch's schedulers have closed forms, and a `LambdaLR`'s function takes any step. One with a `step` of its own can only be played, and may change more than rates, such as a layer's dropout. So a copy is played only if it
holds nothing but plain values, and only if `last_epoch` shows that it is new. What is not known is not compared, so a doubt never refuses anybody. The same holds past 0.25 s of processor time, for a function that loops over its steps.

The first version took a `MultiplicativeLR` for one step from its base rate, and so missed a length of 720 for 600. Its factors are now compounded.

Rates are rounded to steps of 0.8% before they are hashed, so that another math library does not matter. A base rate first goes through float32, or a tensor and a float would part at some of the 576 points.

A recipe names the unit that its schedule goes by, and may hold any number of spans. So a schedule that follows the samples can be recorded in the same way.

## Functions that do more than compute

The first version called every function at all those steps. An independent test, by a model, found what that does to programs that 87b1b0e9 trains. One that also sets a layer's dropout left it at step 4 million's value,
one that sets a flag past its last step ended the training before it began, and one that reads a clock or an iterator got equal workers refused.

| option | result |
| --- | --- |
| Say in the manual that it must depend on the step alone | Such programs would go wrong in silence. |
| Call it in a forked child | Its logs and files would still be written, and a trainer's fork is slow. |
| Stop it at its first write, with a profiling hook | The hook would also stop a signal's handler or a finalizer. |
| **Read its code first, with all that it names** | It is called only if nothing there writes, and each callable is a Python function or a known harmless one. A wrong guess leaves only the base rate to compare. |

The same holds for a `get_lr` of the program's. A scheduler with its own `step` must write to itself, so a copy is played only if its methods name nothing else that could change.
Reading a table of a million rates takes 0.45 s, so only its first 32 steps are then compared.

## Rates that the loop sets

They cannot be known beforehand, and the optimizer's rate is then wherever the loop left it. A rate that was set outside a run counts as the base rate, until a step has been taken at another. One that came with a used optimizer's state,
and is not the optimizer's default, is not compared.

## What it replaced

A replacement of all trainers [may tell the run's rate](bugs/fresh-replacement-is-held-for-good.md) if it has the run's schedule. That was guessed from a digest of the schedulers, which was void if the first rate was 1 or the present one had tripled,
and [held only in part](bugs/mistyped-rate-has-the-runs-digest.md) for a function, where each worker also tracked whether its rate had risen from the run's. All of that is gone. A claim says whether the worker has the run's recipe, and no rate above that recipe's highest.

The count of trainers that have left stays, and so does the limit of three times the run's rate for a new optimizer's allowance. Bad data, bad hardware and declared differences still need them.
