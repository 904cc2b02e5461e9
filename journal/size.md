# What was deleted, and what the source grew to

## The aim

3bb0b7c had 61,636 lines under `src/`. The aim was to delete at least 3,500 lines of its mechanisms, and to end no larger with the new features.
Neither was met. Between 1,800 and 3,100 lines of its functions are gone, and the source has about 79,000 lines. The figures were taken just after b54f3fde.

## How the deleted lines were counted

A diff cannot tell, because nearly every file was moved, split or renamed. So each function of 3bb0b7c was searched for in all of today's source, in two
ways: as runs of three consecutive names, and as runs of 24 tokens with every name blanked out. The second way finds code that was only renamed. A function
counts as gone if neither way finds a given share of its runs. The table has two shares, since the result depends on that choice.

The method misses constants, fields, imports, and branches that were cut from a function which remains. At the looser share it may count a short function
that was only heavily edited. Functions are assigned to a mechanism by the file that they were in.

| Mechanism | Estimate | Under a third remains | Under half remains | Today |
| --- | ---: | ---: | ---: | --- |
| Six deciders of the right root | 1,200 | 179 | 316 | One rule, `roots/rule.py`. Its callers still gather the claims. |
| Guesses in `torch/integrations/` | 900 | 333 | 432 | Partly replaced. The folder grew from 3,639 lines to 4,464. |
| Trials of inner optimizers | 450 | 394 | 522 | A table and an argument |
| Guesses at changed settings | 350 | 34 | 106 | Mostly still there. A restore compares with the settings that the run began with. |
| The odds that a batch killed its workers | 300 | 126 | 188 | Counts of strikes, which still allow for a wave of deaths |
| Hooks found by `getattr` | 300 | not counted | not counted | Still there. 103 lines call `getattr`, up from 86. The optional methods of a program's own state are documented, so they stay. |
| Two threads and timekeepers for the DiLoCos | 250 | 33 | 148 | Each DiLoCo has a subclass of one `SyncThread` and one `Stopwatch`. |
| Lifecycles of flags | | 3 | 81 | Each has a phase. The code was split and moved, not deleted. |
| The sampler's lending and carrying | | 512 | 611 | Replaced by `data/` |
| All other files | | 192 | 695 | |
| Total | 3,750 | 1,806 | 3,099 | |

## Where the growth is

The source grew by 17,390 lines, to 79,026. Only whole new files can be assigned to a feature, so the features' share is a lower bound.

| Lines | What |
| ---: | --- |
| 1,338 | Checkpoints in buckets |
| 1,114 | Cells for large sums, slow links, the crowd's planner and early offers |
| 917 | Handovers and restarts |
| 412 | Holding and following a run without training |
| 294 | The run's overview and meters |
| 207 | The lab's streaming workload |
| 13,108 | Fixes, the designs that replaced the mechanisms above, their simulation, and the features' parts in older files |

About 370 lines of the last row are only the line breaks that [longer names](vocabulary.md) needed.

## Why no cleanup closes the gap

Vulture found one unused function, which is now deleted. Its other findings with no second mention in the source are nearly all methods and attributes that
a library uses. A search for runs of six repeated lines found 69 pairs, of which 62 are alike only in shape. Of the seven exact ones, one was merged into
`shortage.repeating`. The other six were left, and none is longer than 11 lines.

The wrong guess was that a recorded fact takes less code than the guess that it replaces. Recording, carrying and checking the fact took more.
