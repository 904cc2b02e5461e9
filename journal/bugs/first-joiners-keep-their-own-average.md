# The workers that began a run kept their own callbacks' states

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** With no common seed, a moving average on two of three workers had a cosine of 0.05 to the weights, and was checkpointed.

**Cause.** The founder recorded its states only after a resume.

**Fix.** It always records them. An object is not loaded if it has that state already, since some cannot load their first one.

**Cost.** With a large state that differs from the founder's, the first joiners sit out the steps in which they fetch it.

**Test.** `tests/torch/integrations/test_shared_states.py::test_those_who_begin_a_run_take_the_founders_state`
