# Several bad batches at once take thousands of steps to be given up

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the operator's tools, by a model. 028297a does the same, step for step.

**How it shows.** With 13 samples of 1,203 whose gradient is NaN, two workers took 2,268 steps in place of 226. On the sampler alone, over three epochs, it is 2,635 to 2,822 in place of 227. With 120,003 samples it is 22,738 in
place of 22,502. No sound batch is given up for it.

**Cause.** A worker that fails on two different batches in a row counts as broken, and only an eighth of its failures count until it succeeds. Once the bad batches and their halves are all that the workers get, none
succeeds, and a verdict takes up to 160 failures in place of 3.

**Tried, and not kept.** Only a batch that had never failed before spoke against its worker. That took 451 to 459 steps. But a spell of 30 steps in which every gradient is NaN, for a reason that is not in the data, then
cost 16 sound samples in a pair and 64 among eight workers, where today it costs none. Lost samples are worse than lost steps.

**A first fix.** While every proven worker looks broken, half of each step's batches are fresh ones, which show whether that is so. Bad batches no longer hold up an epoch, and the test's run takes 549 steps in place of 878.
At the end of the data there is no fresh batch to show it. Counting every failure there took 249 steps, but would give up sound samples in such a spell, and was not kept.

**A smaller count.** Where nothing succeeds, the rule is a fixed count of 160 attempts. Bad samples and a spell give the same failures until the spell ends, so a smaller count saves steps only by losing samples sooner.
The figures are of a pair on the sampler alone, with one step's data left when the spell begins. The count stays at 160.

| attempts | steps of the test's run | the shortest spell that loses a sound sample |
| --- | --- | --- |
| 20 | 222 | 20 steps |
| 40 | 282 | 39 |
| 80 | 373 | 77 |
| **160** | 550 | 153 |

**Under streaming.** One bad sample is enough, since its batch's halves are other batches. Dealing a failed batch to a worker that does not look broken was tried, and not kept. Over 12 seeds
of 203 samples it cut the mean from 287 syncs to 256 for three workers, and from 214 to 177 for four. Soon all of them look broken.

**Fix.** A spell has no success in it. So a batch records whether it has had faults on two workers with the group's successes in between. From then on, its failures and those of its halves count in full, and say nothing against their workers.
The test's run takes 158 steps in place of 550, and 42 in place of 236 among eight workers. Under streaming, three bad samples among three workers take 89 syncs on average in place of 399.
Spells of 30 steps, begun at each step of a run, cost the same samples as before. Believing every half was tried first, and cost a lone worker four times as many.

Bad batches that no success follows [have their own entry](last-bad-batches-take-long.md).

**Tests.** In `tests/data/test_quarantine.py`, `test_bad_batches_that_make_all_workers_look_broken_hold_up_no_fresh_one` and `test_bad_batches_at_the_end_of_the_data_are_given_up_after_a_few_failures`.
