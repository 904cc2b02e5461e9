# A founder's far too high rate counts in the first sync, and always in a pair

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** While rates were compared, a founder of three with a rate 100 times too high moved the weights about 40% off before it was refused.
In a pair it was never refused.

**Cause.** The run's rate was the founder's until a majority had told another, and the rates traveled with the offers. An exchange of rates before
the first step was not tried.

It is now a part of [one wrong rate](one-wrong-rate-ruins-streaming.md), since [every guard was undone](../wrong-rates.md).

**Test.** `tests/torch/test_rates.py::test_one_workers_wild_offers_are_held_back`, which is expected to fail.
