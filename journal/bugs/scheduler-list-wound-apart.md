# A joiner wound a list of schedulers one after the other

Subject: Training. Rank 1. Fixed.

Found by an independent test of the adapter, by a model. With a cosine and a warm-up on one optimizer, a joiner's rate was 92 times the
founder's.

Each works out its rate from the last, so they do not commute. `torch/schemes/local/schedules.py` steps them in turn. It costs nothing.

Test: `tests/torch/schemes/test_inner.py::test_a_joiner_has_the_rate_of_its_schedules_without_playing_the_whole_run`.
