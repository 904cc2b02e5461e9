# A joiner lacked the values that a callback converts for JSON

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Its checkpoint held 50 of 80 steps, with no mark.

**Cause.** An attribute was dropped if `state()` gave another type for it.

**Fix.** The attributes that `state()` names, among its `args` too, are read directly. A value that is no attribute must agree once the others are set, or the joiner is refused.

**Cost.** An argument that differs by worker is now replaced, as a resume replaces it.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_trainers_callback_is_shared_whatever_its_types_and_bases`
