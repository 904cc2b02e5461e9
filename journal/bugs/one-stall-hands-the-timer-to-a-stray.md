# One pull during a stall hands the timer to a lone stray

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the fixes, by a model, 2 times of 2. 028297a fails too.

**How it shows.** A lone stray, founded from `FILE`, trains at a listed address. One pull comes while two of the real run's three
members are paused. It makes the stray `FILE`, with status 0 and no warning. Later pulls keep to the stray, and only warn. The real
run's last confirmed file stays beside `FILE`, but is not renewed.

**Cause.** `salvage.plan` weighs only runs that train at that moment. Afterwards `_claim` puts being level with `FILE` before having
several members, and the stray stays ahead, as in [two runs that train](two-live-runs-look-alike.md).

**Fix.** While any worker of `FILE`'s run answers and may go on, a lone run that was not recovered from it goes beside `FILE`, with
status 4. If none answers, the stray looks just like a restored run, and takes the name. But the run of the last confirmed file no
longer counts as behind, so later pulls save the real run again. It gets the name back once it has passed the stray's file.

| real workers, the pulls after the stall | before | after |
| --- | --- | --- |
| two of three paused for 14 s | the stray, as `FILE` | the real run, as `FILE` |
| all three paused | the stray, as `FILE` | the real run, beside `FILE` with status 4 |

**Options that lost,** by reading. Counting `FILE`'s run only while it has not stopped for good misses the case itself, whose third
member reports a lost majority. Saving the stalled run instead would leave a restored run with no file at all, beside one leftover.

**Cost.** A restored run of one worker is saved beside `FILE` until it has a second member, its leftover is stopped, or its file is renamed.
A stray of several workers [can keep the timer from a lone run](stray-that-never-had-the-file-wins.md), which is open. An attempt at that
[brought this bug back](leftover-with-an-older-file-keeps-the-timer.md), and is undone.

`pull` has since stopped ranking runs, and [saves each](../every-run-is-saved.md).

**Test.** `tests/checkpoint/test_runs.py::test_a_stall_does_not_hand_the_file_to_a_run_that_was_restored_from_it`
