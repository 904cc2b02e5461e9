# A sound worker that replaced all trainers of a converged run was held back for good

Subject: Training. Rank 3. Fixed.

**Found by** a test of the suite that failed once on overloaded cores, traced by a model.

**How it showed.** A tiny model had trained for 150 syncs when both its trainers died beside stable holders. The replacement's fresh AdamW made offers of 10.7 times their last ones.
It was held back, and training stopped, as the log and `status` said. On the rule alone, so was a last trainer whose optimizer had been reset after a spike.

**Cause.** An old Adam remembers the large gradients of the run's start, and so moves less than a new one. The dead were still members at the first offer, so their last sizes went on voting against it.
That is what [keeps a wild worker held when it is left alone](held-worker-is-released-when-alone.md), and sizes alone cannot tell the two apart.

**Fix.** Each worker declares its rate, which is the geometric mean of its groups' distinct rates. The state records the sound offers' present rate, and the largest median that the run has had, with the rate of that time.
A new or held worker with at most three times the run's rate may be compared with that median, scaled to the run's present rate, until its offers have come down to four times the others'. A rate only ever excuses a worker, so it cannot
[throw out a sound one](low-minority-throws-out-the-sound.md). An optimizer that keeps no more than a momentum gets no excuse: SGD's steps are no larger when it is new, and wild gradients would pass.

The run's own schedule may raise the rate while no sound offer comes. An independent test found that this held the replacement too. So while every trainer is in doubt,
one that has [the run's recorded settings](../recorded-inner-settings.md) tells the run's rate. At first a digest of its schedulers stood for those.
Any other replacement with a higher rate still waits for a majority, since [a meant rate looks like a mistyped one](screening-sees-only-sizes.md).

**A wrong guess.** At first the allowance held only if no other trainer was left. A sound joiner beside one old trainer was then held for hundreds of syncs, which failed another test under load.

**Cost.** On such a worker, a fault passes up to eight times a new optimizer's offer, as it does at a run's start. A note has 9 bytes more for each sync, so a step of the group carries at most 14 syncs, where it carried 16.
Older checkpoints open, and begin the record at their next sync.

**Tests.** `tests/outer/test_new_optimizers.py` and `tests/torch/schemes/test_replacements.py`.
