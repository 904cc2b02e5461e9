# A schedule that follows the samples

## The problem

Under streaming, the scheduler went by inner steps and the sampler by the workers that were there. A
run that was planned for four workers got three, and all 640 samples of its annealing set trained at
rate 0. Nothing said so. Programs could not read the group's count of samples either.

## What a step of the schedule stands for

| option | result |
| --- | --- |
| The batch's own place in the data | It needs no count and has no lag. But a lease is about 100 batches in a row, so at 160 workers the first and the last would be 100 steps apart in the warm-up. A returned batch would take the schedule back by any distance. |
| The tokens that have synced | They trail by half a round, so the first 50 steps would all have the first rate. |
| The samples that were reported | They trail by up to `overlap` steps, and by a different number each time, so a lone worker would not repeat its own run. |
| **The same, plus this worker's unreported batches times the group's size** | Chosen. It is exact for a lone worker, and a wrong guess lasts only until the next report. |

The count comes with the worker's lease, since that says which of its batches are in the count. Read
apart, the two would race with the sync thread. The guess stops at the last sample, because some
schedules raise an error past their end. It never goes back when a death returns batches.

The count of samples is worked out from the sampler's state, so nothing new is stored. Tokens need a
new field in each offer's entry, as an offer's weight is scaled to a whole round.

It is not the default, since only the program knows what its scheduler's step was meant to be. The
run's recipe records the number, so a joiner with another is refused.

## The warning

The recipe already knows the rates at 32 steps in each doubling. The end is the first of those at
which the rate is 0, or has fallen twice in a row to half its peak and then rises by under 1% of it.
That covers a cosine that would rise again, and leaves out a staircase. The end is known to 3%, and
is rounded up, so a shortfall of that size may pass. A decay to a floor that takes under 6% of the
run may be taken for a stair.
