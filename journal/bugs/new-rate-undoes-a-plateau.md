# A new rate for one group undid a plateau's reductions in all

Subject: Training. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Rates of 1e-05 became 0.005 and 0.01 after the first group's was halved.

**Cause.** The replay reset every group, and `ReduceLROnPlateau` cannot be replayed.

**Fix.** A group that has not changed keeps its saved rate, and a new rate is reduced as the old one was. A new schedule beside a plateau asks for `prefer`.

**Cost.** That last case needs `prefer` even if no reduction was made.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_rate_for_one_group_keeps_a_plateaus_reductions_in_both`
