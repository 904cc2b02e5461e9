# Training waits for a checkpoint that the donors' budgets cannot hold

Subject: Views. Rank 4. Open.

**Found by** a model's comparison of the manual's pages. One says that training goes on during
`pull`.

**Cause.** A checkpoint is of one step. It may use [free memory](checkpoint-stops-training.md), but
not beyond a budget, so the donors stay at the step. Refusing it would be worse.

**Narrowed.** The donors of a streaming run now keep the step by [copy on write](../copy-on-write.md), which takes a few parts.
A state that every step rewrites has to be held whole somewhere.

**Tried, and not kept.** The donor's pool was put in a file on the disk, and allowed to grow past the budget for a checkpoint. One donor had
400 MB, a budget of 40 MB and a link of 40 MB/s, on a loaded host. Each row is of three pulls.

| pool | training waited | the pool's pages in memory |
| --- | --- | --- |
| In memory, as today | 10.3 to 16.2 s | 40 MB |
| In a mapped file | 1.1 to 1.4 s | 411 MB |

So it took ten times the budget. On a file system with too little room, the trainer died of SIGBUS. That is worse than the wait, which loses nothing.

**Left to try.** The spilled shards could be written and read without a mapping. Every stream sends straight from a slot, so that needs a second kind of copy throughout the donor.

**Test.**
`tests/known/test_views.py::test_training_does_not_wait_for_a_checkpoint_under_a_small_budget`
