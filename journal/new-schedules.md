# Where a schedule is after a restore or a resume

A state dict does not say how often its scheduler was stepped, what its function is, or whose length it has. Each was guessed from the scheduler's class, and each guess gave a wrong rate in silence.
One test now takes 39 kinds of schedule through a new rate, length and size. The options below were weighed by reading, unless a result is given.

## How far to play

| option | fault |
| --- | --- |
| `last_epoch` | A scheduler with its own `step` may never move it. |
| A count in the state's notes | Older checkpoints lack it, and so does a scheduler that `after_step` steps. |
| **Step a fresh one once, and see which whole numbers rise by one** | A counter may restart with each cycle. If any other whole number has moved, the program's step is used. |

To play the old settings and compare them with the saved rates would check all of this. But the old function is gone, so a `LambdaLR` with a new rate and a new length would always need `prefer`.

## A new function

A `MultiplicativeLR` is played on trial before anything is loaded. A rate that differs from the saved one means a new function, or a rate that the program set by hand.
The first factor is recorded to tell those apart, and where it is equal, `prefer` decides.

A `LambdaLR` is evaluated at the saved step. The first version did so for every function, and so would take one that reads what `after_step` changes for a new one, and break an unchanged program's bits.
The second called only a function that refers to nothing but plain values, and left any other one step late.

Now a run records a digest of its functions' code, and of the values that the code names, as they are at the start. Only a function with another digest is evaluated.
To record a few of its results instead would call it in every run, and a function may count its calls. The digest differs between Pythons, and there is none if a variable is yet to be set or
the function leads to over 2,000 objects. Without one, a function of plain values is evaluated as before, and for any other `prefer` decides if the rate differs.

## A plateau

`ReduceLROnPlateau` cannot be played. A new rate is multiplied by the saved rate over the first, and kept above `min_lr`. That is exact beside schedules that are proportional to the rate, unless the saved rate had reached `min_lr`.
With a new schedule beside it, the reductions cannot be separated from the old schedule's work, so `prefer` decides.

## Another size

The tool has loaded the scheduler before the group sees it, so the program's own state is gone.

| option | fault |
| --- | --- |
| Move every `LambdaLR` | One that has loaded the old length trained 120 of 120 steps at a rate of 0. |
| Move it only if it has loaded nothing of its own | A subclass may save a label and keep its length in a function. A plain function may have a fixed length. |
| Compare the rate at the saved step | Two lengths agree during a warm-up or a flat phase. Together with the last option, it serves for checkpoints up to 22d16f27. |
| **Save 36 points of the curve, and compute them again** | A function may change for another reason while the length is loaded. If the moved schedule would then run out early, the resume is refused. |

The first version had only evenly spaced points, and so [missed a short cooldown](bugs/short-cooldown-is-lost-at-a-resume.md).

A `Trainer` was once seen to end at a small rate, and not at 0, after such a resume. That needs no resume: with 2.5 epochs of 13 steps, the schedule has 33 steps and the data ends at 32.5.
The last step has the schedule's last rate, as under `Trainer` alone. Only the move to 0 after it is left out, and no step of the run uses that.
