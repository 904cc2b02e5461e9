# Without a sampler, a lone trainer dropped a stretch of large batches with the steps around it

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model. No release had it.

**How it showed.** A survivor met 24 sound batches in a row whose gradients were 20 times the usual size, and pointed one way. Its four parts lost 13 to 49 steps each.
With 500 inner steps, a lasting rise of the gradients by 12 times was dropped too.

**Cause.** [The excuse for a large batch](lone-trainer-drops-a-large-batch.md) knew only the largest gradient, so many large batches had the allowance of one.
It also took the usual size from the last 32 steps, while the usual offer is that of the last rounds.

**Fix.** The bound is now the triangle inequality: steps come to at most the sum of their gradients. The trainer adds up the norms in each offer, and counts them in units of the mean norm in the
last offer that counted for that part. So the usual gradient and the usual offer are of the same steps. What the sum has gained over that offer's gets the usual allowance of eight times, since it may all lie in one part.
The rest gets none. The largest recent gradient still counts by itself, since momentum carries it into later offers.

The sum explains nothing if a gradient had over 512 times that mean, so a slow explosion stays out as a sudden one does. There is no new threshold.

These other designs were reasoned about, and not built.

| option | what is wrong with it |
| --- | --- |
| Allow eight times the whole sum | With 500 ordinary steps, a flipped weight of 179 times the usual offer would count. |
| Add up only what each gradient has over the median | Uneven gradients would excuse a fault in every round, and ordinary ones that agree would still be dropped. |
| Add up the ratios to the median of the last 32 | After 16 large steps they are the median. |

**Cost.** With `n` over 64 steps in an offer, a lone trainer's fault now counts up to `√n` times the usual offer, where it was eight times. That is 22 times at 500 steps, and is what ordinary steps reach if they all agree.
An accepted stretch raises the yardstick for two rounds, as any offer that counts does. A note takes up to two more bytes for each sync in a run without a sampler.

**Tests.** In `tests/outer/test_lone_trainers.py`, `test_without_a_sampler_a_lasting_rise_of_the_gradients_loses_nothing` and the three after it.
