# If most workers have a far too low rate, the sound one is held back

Subject: Training. Rank 2. Fixed.

**Found by** a model, which put back a test that b68da80e had deleted.

**How it showed.** With rates of 1e-5, 1e-5 and 1e-3, the weights moved 5e-6 to 1.2e-5 a step under the three schemes, where they had once moved over 1e-4. The log named the third worker as held back, and said that the others' rate might be too low.

**Cause.** The majority's offers set the usual size.

**Why no screening can tell.** The same three programs, on the same data, are also two sound workers beside one whose rate is 100 times too high. Nothing that a worker can measure or declare differs between the two runs, and the second
needs the third worker held. The order of joining does not help, since the founder may have either mistake. Of the two errors the rule makes the smaller: holding back a sound worker slows the run and is logged,
while counting a wild one [ruins the model](one-wrong-rate-ruins-streaming.md).

**Tried.** [Lowering or refusing a higher rate](../wrong-rates.md) failed twice. A third attempt was built outside the product. It took one rate as the run's, and scaled up the votes of workers that declared a lower one.
It ran this bug's three tests, and nine in which one worker has 1,000 times the rate.

| the run's rate | low majorities that trained | wild workers held back |
| --- | --- | --- |
| The majority's, as today | 0 of 3 | 9 of 9 |
| The founder's | 0 of 3 | 3 of 9 |
| The highest | 3 of 3 | 0 of 9 |
| The right one, given apart from every optimizer | 3 of 3 | 9 of 9 |

The last has no default, and needs the owner to type the rate a second time. A program that passes one variable to both is the second row again. It was not kept.

**Fix.** Nothing has to decide which rate is right. The run [records its founder's](../recorded-inner-settings.md), and the first worker that differs is refused with both figures, before it trains. The owner then knows which one is the mistake.

**Test.** `tests/torch/schemes/test_low_majority.py::test_a_sound_worker_is_told_that_most_have_a_far_too_low_rate`
