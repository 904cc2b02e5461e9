# The manual's pages contradicted each other in 15 places

Subject: Views. Rank 4. Fixed.

**Found by** a model's list of the manual's promises. The stronger promise stands in each, and only
misstatements of fact were mended in the text.

| subject | how it was settled |
| --- | --- |
| Ports, the disk, serving memory, restoring with other `inner_steps`, `stored`, and the cap on `shards` | Mended in the text. |
| Who is judged for promise 5 | The promise is for any healthy links again, and links that are too slow are [a known gap](large-joins-are-slow.md). |
| Breaches of promise 5 | The known gaps name them all. |
| Promise 3 under small budgets | [Fixed](budget-group-cannot-grow-back.md). |
| Repairs | [Fixed](repair-without-copy-loses-the-run.md). |
| Samples | [Fixed](streaming-loses-used-samples.md), but for [one case](one-unrelated-exception-bans-a-batch.md). |
| Checkpoints | Fixed, but for [small budgets](checkpoint-waits-under-a-budget.md). |
| A joiner's first gradient | [Open](first-gradient-is-dropped.md). |
| Wrong answers, who may inherit a bit, and gaps of over 3 s | The promises stand, and what still breaks them is in the README's known issues. |
