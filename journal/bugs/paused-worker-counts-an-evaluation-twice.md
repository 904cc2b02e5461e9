# A paused worker counted an evaluation twice, and stopped early

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a patience of 2 in the program's own callback and one bad evaluation, a worker that was paused over it
returned from `train()` at step 44 of 120.

**Cause.** It loaded a state that held the evaluation, and then made the evaluation up. A second load mended the count, but too late.

**Fix.** [A running worker loads nothing](slow-writer-forgets-its-best.md). A joiner whose commit has passed steps loads only with its
next batch, after what it makes up.

**Cost.** That joiner's state lacks the passed steps until then.

**Test.** `tests/torch/test_integrations_hooked.py::test_a_joiner_that_has_passed_steps_loads_only_after_what_it_makes_up`
