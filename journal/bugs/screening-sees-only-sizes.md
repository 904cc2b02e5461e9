# A moderate fault passes the screening, and without a sampler a rare sample is clipped

Subject: Training. Rank 2. Closed: wrong rates are refused, and [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state the rest.

**Found by** a reading of the project's own record, by a model.

**How it showed.** A worker with seven times the rate counted in full, and so did a wrong rate that most workers had. A flipped bit in the live weights or the inner optimizer still does, if it keeps the offer under eight times the median.
Without a sampler, a sound offer over that size is clipped, and the rest of it is lost.

**Cause.** The screening knows only each offer's size. Sound offers have reached 3.5 times the median, and without a sampler nobody can train on the same batches to confirm a large one.

**Fix.** The run [records its inner optimizer, rates and schedule](../recorded-inner-settings.md), and refuses a joiner that differs without saying so. That covers [a majority's rate](low-majority-holds-back-the-sound.md) and a lone replacement's too.

**What no fix can do.** Each other case has a twin with the same notes that needs the opposite verdict.

| case | its twin |
| --- | --- |
| A mistyped rate that is declared as meant, or that the loop sets by hand | The same rate, meant. |
| A flipped live weight | The program's own write through `.data`. |
| A fault without a sampler, or a second one [on the batch that is being checked](held-batch-excuses-another-spike.md) | A rare sample with that gradient. A lone worker [drops such an offer](lone-trainer-without-a-sampler-is-not-screened.md) beyond [512 times the usual gradient](lone-trainer-drops-a-large-batch.md), and a fault that lasts confirms itself. |
| A wild worker that makes a run's first offers while the others' first steps take over 10 s | A sound one beside trainers that hang, which must not stop the run. |

**What was tried.**

- [Comparing declared rates](../wrong-rates.md) was built twice and undone, since it cut or threw out sound workers.
- A checksum of the live weights and AdamW's state was compared between commits. It found a flipped bit, but also fired at 19 of 19 steps of a program that clamps its weights, and took a fifth as long as `commit`.
- The clipped rest was carried forward. In 37 rounds, a rare sample then moved its weight by 6.7 where 33 was due, and a fault of a million moved it as far. The worker's ordinary steps counted for 11 in place of 52.

**Tests.** `tests/torch/schemes/test_low_majority.py` shows the refusals.
