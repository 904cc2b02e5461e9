# Under Trainer, a joiner logged an impossible rate of tokens

Subject: Connectors. Rank 4. Fixed.

**Found by** an independent test, by a model.

**How it showed.** It logged up to 5,758,000 tokens a second, where the group made under 20,000.

**Cause.** It divided all the run's tokens by its own time.

**Fix.** It counts from the group's tokens at its start.

**Test.** `tests/torch/connectors/test_lengths.py::test_a_joiner_takes_the_runs_length_and_measures_its_speed_from_its_own_start`.
