# A sound worker with another kind of optimizer was refused for its rate

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the fixes to training, by a model. It came with afcd018.

**How it showed.** `Lookahead` around SGD at 0.1 was refused beside `Lookahead` around AdamW at 0.001.

**Cause.** An optimizer was known by the name of its outermost class.

**Fix.** Rates are [no longer compared](../wrong-rates.md).

**Cost.** [A wrong rate](one-wrong-rate-ruins-streaming.md) counts in full, as at 028297a.

**Test.** `tests/torch/schemes/test_rates.py::test_optimizers_of_one_name_may_need_very_different_rates`.
