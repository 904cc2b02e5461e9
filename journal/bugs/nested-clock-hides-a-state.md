# A nested clock kept the values beside it from joiners

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `{"progress": {"steps", "seconds"}}`, a joiner counted 22 steps of 40.

**Cause.** [The earlier fix](state-with-a-clock-is-not-shared.md) looked only at the top of a dictionary, and dropped any other state whole.

**Fix.** Entries are compared by their paths. An object that cannot be looked into may hide a count beside its clock, so it is refused.

**Cost.** A state that is too large for a note is not read at each commit, so its clocks are taken from the other worker.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_joiner_has_the_founders_state_but_for_its_clocks_or_is_refused`
