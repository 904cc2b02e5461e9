# A stray that never had the name ends a lone run's checkpoints

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model. It showed 2 times of 2. One pull came while the real run's only member was paused, and
rightly put a stray of two workers beside `FILE`. Every later pull saves the stray, with a warning. The status is 4 until the stray has passed
`FILE`'s step, which took 10 pulls in another independent test. It then takes `FILE`, with status 0, and the real run's last file stays beside it.

**Cause.** [472fc8c](one-stall-hands-the-timer-to-a-stray.md) takes the run of the last confirmed file for one that `FILE`'s run has
displaced, also if that file never had the name.

**Tried, and undone.** In a92b7c5 a run counted as displaced only if its first file in the folder was no newer than the first of `FILE`'s
run. The finder's program then passed. But a former run's leftover nearly always has an older file, so
[one stall gave it the timer for good](leftover-with-an-older-file-keeps-the-timer.md), 2 times of 2. That befalls a real run of any size, with
status 0 from the first pull, and so it is worse.

**Two more attempts, not kept.** Each ran once in each case below, on real processes.

- *Doubt.* While `FILE`'s run trains and is ahead, a run of any size that was not recovered from it goes beside `FILE`, with status 4.
- *Steps.* A run does not count as displaced if each of its files is behind an older file of `FILE`'s run, since none can have had the name.

| case | as it is | doubt | steps |
| --- | --- | --- | --- |
| the stray is slow | the real run is not saved | the same | mended |
| the stray keeps pace | it takes `FILE`, with status 0 | `FILE` stays, with status 4, but the real run is not saved | mended |
| three are restored from `FILE`, and a faster lone leftover trains on | they take `FILE` | **the leftover keeps it** | they take `FILE` |
| then one pull finds only the leftover | 14 of 14 later pulls save the three | 14 of 14 | 14 of 14 |
| the same with `--keep 0` | 14 of 14 | not run | **7 of 14** |
| three are restored from an older file, one pull saves them, and the frozen leftover wakes | 5 of 5 | not run | **0 of 5, each with status 0** |

Doubt saves no more of the real run, and spoils a plain restore beside a leftover, with no pause at all. Steps loses its evidence once the
displaced run's first file is deleted. In the last row it takes the restored run for the stray, which moves this bug to a run of any size.

**Why a record would not settle it.** A file's header could say whose file it has displaced. But take the finder's own case: a lone worker
trains in `FILE`'s run, and two train in a later run that is behind `FILE` and never had the name. If the two were founded by mistake, the lone one is real. If an
operator thought the lone one dead, and restored an older file, the two are. Every status and every file is the same in both. A record
would choose the lone one in both, and so trade this bug for one with status 0. It was not built.

**Fix.** [`pull` saves every run that trains](../every-run-is-saved.md), and the file stays with its own.

**Test.** `tests/checkpoint/test_runs.py::test_a_pull_that_finds_only_a_stray_does_not_hand_it_the_file`
