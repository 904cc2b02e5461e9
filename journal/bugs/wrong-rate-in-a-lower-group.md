# A wrong rate passed in a parameter group that did not have the highest

Subject: Training. Rank 2. Open.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** The weights' rate was 0.1 for 0.001, beside a group at a fixed 0.02. They ended 18 to 27% off, and nothing was logged.

**Cause.** An optimizer was known by its highest rate alone.

**Tried.** The four largest groups were compared one by one, which found it.

It is now a part of [one wrong rate](one-wrong-rate-ruins-streaming.md), since [every guard was undone](../wrong-rates.md).

**Test.** `tests/torch/test_rates.py::test_one_workers_wild_offers_are_held_back`, which is expected to fail.
