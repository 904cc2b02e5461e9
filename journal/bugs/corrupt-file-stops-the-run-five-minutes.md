# Under `Replica`, a corrupt file that is read in order stops training for five minutes

Subject: Training. Rank 3. Limit.

**Found by** an independent test of a new fix, by a model. With a tenth of the samples unreadable
for good, an epoch took 339 s in place of 18. No sound sample was lost.

**Cause.** It is the price of [waiting out an outage behind a cache](cached-outage-skips-data.md).
Both show as many failures where there were none, beside other samples that load.

**Options.** A shorter wait while most samples load gives up sound ones when a cache holds most of
the data. A sample that this worker never read may still be in a cache of whole files, or in the
host's. A wait is better than a loss, so neither was built. Putting the batches back unblamed and going on only moves the
wait to the epoch's end, and in a real outage it would list the whole epoch in the replicated state. Probing at the start, to learn the
usual share, would give every worker 64 random samples, any of which may kill it.

**Why some wait must stay.** A file that is ruined and one whose server is away for four minutes give the same failures for four minutes.
Whatever gives up the first sooner loses the second's samples, as 028297a did. So no epoch can end sooner than five minutes after the first failure.

**Tried, outside the product.** Only the verdict must wait, so failing batches were put aside while training went on. The real loader and sampler ran on a simulated clock, with one
worker, steps of 0.06 s, batches of 8, and a tenth of the samples ruined. Each gave up exactly those.

| samples | batches that may be aside | the epoch | of that, idle |
| --- | --- | --- | --- |
| 2,400 | none, as today | 324 s | 303 s |
| 2,400 | 256 | 314 s | 291 s |
| 48,000 | none, as today | 797 s | 365 s |
| 48,000 | 256 | 733 s | 286 s |
| 48,000 | any number | 574 s | 109 s |

A worker waits only if several of 64 random samples fail, so the stretch is some hundredths of the data. If it fits under a cap, the run is short, and waits at its end. With no cap, an outage
puts the whole epoch in the replicated state. It also needs a new kind of note, and a clock that all workers agree on. It was not kept.

**Tried again, in the product.** While other samples loaded, the loader put a failing batch aside unblamed, with no cap, and kept the five minutes on its own clock. The run was the one of 48,000 samples.

| the file | as today | going on |
| --- | --- | --- |
| is ruined | The epoch takes 735 s, with a wait of 303. | 434 s, with no wait. |
| is away for four minutes, in a run of 6,000 steps | 6,000 steps train. | 4,841 steps train. |

Each batch that is passed over takes a step of the group, and the two cases look alike until the file is back. So going on saves the first case time, and costs the second a fifth of its training. It was not kept.

**Tried a third time, by the kind of error,** in 044d1ffe. Storage that is away mostly raises `OSError`, and a ruined file mostly a decoder's error, so the loader did not wait for the second kind.
But a file that is being copied again raises a decoder's error too. The run was again the one of 48,000 samples.

| the file | as today | with no wait |
| --- | --- | --- |
| has 4,800 samples, and is ruined | 735 s | 432 s |
| has 4,800, and is back after four minutes | 603 s, and nothing is lost | 432 s, and nothing is lost |
| has 12,000, and is back after four minutes | 603 s, and nothing is lost | 540 s, and **3,808 sound samples are lost** |

Only 1,024 batches can wait for their epoch's end, and an epoch may end sooner than the file comes back. So a wrong guess costs samples, and it was not kept.
A program that knows a file to be ruined can already say so: it gives `None` for those samples, with `filters=True`.

**When a corpus in shards meets it.** The real loader read shuffled blocks on a simulated clock, and one whole shard in its window was ruined. The probes are drawn within the failing source, so that source's size counts.

| shards in the source | runs of five that waited 303 s |
| --- | --- |
| 10 | 5 |
| 30 | 3 |
| 100 | 0 |
| 1,000 | 0 |

**Fixed under the DiLoCos.** There a batch that is passed over costs one worker one step, and the group none. So while other samples load, the worker puts the batch off with no blame, and its note gives the time.
The batch comes back after 1,024 syncs, or at its source's epoch's end. If it fails five minutes or more after that time, it is blamed at once. Otherwise it is put off again, or at the epoch's end its worker waits for the rest of the five minutes.
Keeping the time on each worker's own clock was the other option, but it would then vouch for samples that it had never seen fail. The time is the wall clock's, so a clock that is minutes ahead of another's shortens the wait by as much.
Workers wait as before once 1,024 batches are put off, which bounds the state in a real outage, and when nothing of the source loads.

**Tests.** `tests/torch/data/test_putting_off.py`,
`tests/torch/data/test_bad_data.py::test_a_ruined_file_that_is_read_in_order_costs_one_wait_and_no_sound_sample`
and, as an expected failure, `tests/known/test_outages.py`.
