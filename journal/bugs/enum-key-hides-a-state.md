# A key that was not text kept a whole state from joiners

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With `StrEnum` keys, a joiner counted 22 steps of 40, and a resume took its checkpoint.

**Cause.** Only values were replaced by hashes, and any exception was taken for an object that has no state yet.

**Fix.** Keys are treated as values are. A state that cannot be packed is told with its reason, which refuses the joiner. If the object itself raises, a late joiner's checkpoints are marked until it has been told that state.

**Cost.** None.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_joiner_has_the_founders_state_but_for_its_clocks_or_is_refused`
