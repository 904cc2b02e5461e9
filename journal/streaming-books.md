# The streaming trainer's bookkeeping, under a seed

**Problem.** No seed drove the main job's trainer. Its step followed from six counters in `StreamingDiLoCo` and five in `OuterState`, and three places had a formula of their own for it.
The rules for dropping work were spread over the scheme and its sync thread, between locks and tensors. The sampler was tested against a handwritten imitation of both, which had no copies in flight, no screening and no steps.

## What moved

| file | decides |
| --- | --- |
| `outer/books.py` | The trainer's step, each part's unsent work, when it starts again, and when a drain is over. `inner_step` is the one formula for the group's step, for trainers, holders and restores. |
| `outer/outbox.py` | What a header says, which lease is given up, and what each sync means for the live weights. |
| `outer/offers.py` | Each offer's entry. It moved unchanged, but is now generic in its tensors. |
| `torch/schemes/streaming/` | The tensors, the threads, and when to stage and to send. Any such timing is safe. |

These options were weighed.

| option | verdict |
| --- | --- |
| Extract only the trainer's counters. | The stories would have had to imitate the sync thread, which holds half of the rules. Two of the faults below were in that half. |
| Have the books return a list of actions. | A commit meets the sync thread five times or more, and the order of those meetings is what goes wrong. That order would have stayed in the scheme, with a copy in the stories. |
| Give the books the model's operations as functions, and the outbox through a context manager. | Chosen. The product passes a lock there, and a story lets the group take any number of steps there. |
| Run the real scheme on a fake core. | Its waits block, so it needs threads, and a seed could not repeat a run. |

The trainer's own count of the last trained step went away, since it now always equals its step. Its count of idle commits stays. Without that, each worker would skip to the fastest one's step at every sync after a spell of idling, and the steps would run fast.

## The stories

`tests/outer/stories.py` plays one to five workers, each with its own real `OuterState`, `Dealer`, sampler and screening. A weight is a whole number with one byte for each sample, so the model's arithmetic is exact:
an offer is the live weights less the synced ones, and a sync adds the offers up. A shift that is lost or applied twice then shows as a byte that is not 0 or 1.

A seed chooses the schedule, the speeds, how early parts are staged, and how many syncs a step carries. Trainers pause, processes freeze and are evicted, and workers die, leave, join, reload, spike or have a wild rate.
Samples are unreadable, outsized or not finite. The run is recovered, founded again, restored from an older state or handed over, also to other `parts` and batch sizes. Some runs have no sampler. The checks are these:

- No weight ever has a sample twice, and no offer takes one back.
- The run ends. Every sample is then in every weight, but for as many as the sampler has counted as skipped or owed. An epoch is as whole when it ends.
- Without a sample that is not finite, only those are skipped that cannot be read, have failed three times, or were blamed for deaths.
- A step never goes back, but in a reload or at the end. Somebody had a batch for every step, and all workers end at the group's.
- After a drain, the next run neither repeats nor skips a step. Without a sampler, no drained worker's work is missing.

The stories do not cover the tensors, the pace, the buffers, the group's protocol, or a second `found` from a worker's own weights. The loop around `commit` is also their own, in about twenty lines.

## What they found

The rules were first moved as they were. In 1,000 seeds, no sample counted twice or was lost in a run with a sampler. But 39 seeds failed otherwise, even without the check of who had a batch, which failed over half.

| fault | effect |
| --- | --- |
| [A drain ended with work unsent](bugs/drain-ends-with-work-unsent.md), in three ways | Lost steps, without a sampler |
| [A rare sample whose batch had once failed](bugs/rare-sample-that-failed-holds-everybody.md) | Every worker was held back for good. |
| [A bad batch beside a held worker](bugs/bad-batch-waits-for-a-held-witness.md) | The epoch never ended. |
| [A ruinous batch at a round's end](bugs/ruinous-batch-is-never-reported.md) | The same |
| [A paused worker's last step](bugs/paused-worker-ends-at-another-step.md) | Workers ended at different steps. |
| [A handover at step 0](bugs/handover-at-step-zero-adds-steps.md) | The next run skipped steps. |

Three failures were the stories' own. A worker trained before its dead namesake had been removed, a drain began before its record had been applied, and a slow trainer never staged ahead. The product allows none of those.

The drain's third fault came from 10,000 further seeds, of which five others failed on the stories' own mistakes. One let a worker call a drain done before it had heard of it.
Four required that no sample be skipped or owed which the sampler may rightly blame, such as one on which three planted failures had fallen.

Seeds 20,000 to 39,999 then had five failures. Two showed that [the news of the end outlasted a reload](bugs/end-of-data-outlasts-a-reload.md). In two, a lone worker rightly ended before a joiner trained on the samples
that it had been spared. In the last, the story gave two samples one name. With all of that mended, those five and 3,500 fresh seeds pass. Four cores play about 22 seeds a second.

## Planted faults

`tests/outer/test_books.py` plants twelve faults, by changing one expression each, and its 100 seeds catch them all. Five others passed 150 seeds or more:

| planted | why it passes |
| --- | --- |
| `cancel` keeps the lease, a held trainer stages on, or it keeps its steps | With a sampler, the group ends a held worker's lease, which also starts it again. Without one, the stories do not check that such work is dropped. |
| `cancel` keeps its shifts | It needs a sync to count just before a restart. A scripted test stages that. |
| The last step is the worker's own | It needs a worker that is ahead of all others on a lease that has ended. A scripted test stages that too. |
