# The length of a connector's run

## The problem

A trainer makes its scheduler for a number of steps, from its own settings, before it joins. The run's
length may be another. It includes what dropped sources have given, which only the sampler's state
knows. Sources may be used up before `max_steps`. And a joiner may have other settings than the founder.
Independent tests saw runs end at 41%, 51% and 75% of the peak rate, and
[epochs that missed a third of a source](bugs/trainers-epochs-miss-a-mixture.md).

## Where the length is kept

| option | verdict |
| --- | --- |
| A count of `samples` that the founder works out, as before. | A count that ends the run cuts off a late lab's samples, and any error in it loses some. |
| A new field in the sampler's state. | It changes a stored format, and would say only what the state says already. |
| A function of the state. | Chosen. The founder's settings fix the state at a start or a restore, and joiners pull it. |

`data/length.py` adds up what each source has given and what it has left. That is exact, unless a
source is yet to lose its weight for good. It then takes each weight to be met, which came within 8
samples in 40 random mixtures with batches of 2. A lab can fall behind its weight, so workers look again
as they train. The length never ends the run, so a wrong forecast only moves the rate.

By epochs, an endless source leaves no length at all. Ending with the finite sources would be a guess, so that is refused.

## How the schedule follows

| option | verdict |
| --- | --- |
| Refuse `max_steps` that the sources cannot fill. | torchtitan has only steps, so a user would have to work out the exact number. A restore that drops a source could not go on. |
| Make the scheduler after the join. | A joiner's schedule is compared with the run's before anything is loaded, and it is wound during the join. |
| Stretch the steps by the planned samples over the run's. | Built first, in c8f0f1ba. It stretches the warm-up too. If a small source replaces a large one, the plan may be shorter than the warm-up, and the rate then never decays. |
| Give a `LambdaLR` the functions of one that is made for the run's length. | Chosen. Both tools' own schedulers are of that kind, and it keeps no history, so nothing is played again. |

The run still records the schedule as it was first made. Workers with equal settings have equal records,
and the same run's length gives them equal functions. So a run that 81ce9419 began has the record that it had.

A scheduler of another kind from `create_scheduler` is still stretched. One that the program passes in is left
alone, since its author may have made it for the true length.
