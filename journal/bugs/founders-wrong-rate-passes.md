# A founder's far too high rate counted in the first sync, and always in a pair

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** While rates were compared, a founder of three with a rate 100 times too high moved the weights about 40% off before it was refused.
In a pair it was never refused.

**Cause.** The run's rate was the founder's until a majority had told another.

**Fix.** [Offers are compared within their own sync](../wrong-rates.md), and the first sync waits until most trainers have one. In a pair the lower is the usual one.

**Test.** `tests/torch/schemes/test_rates.py::test_one_workers_wild_offers_are_held_back`.
