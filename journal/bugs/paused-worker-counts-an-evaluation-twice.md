# A paused worker counted an evaluation twice, and stopped early

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With a patience of 2 in the program's own callback and one bad evaluation, a worker that was paused over it
returned from `train()` at step 44 of 120.

**Cause.** It loaded a state that held the evaluation, and then made the evaluation up. A second load mended the count, but too late.

**Fix.** [A running worker loads nothing](slow-writer-forgets-its-best.md). A `Trainer` that has just loaded a state makes up no evaluation.
[Nor does Lightning](lightning-joiner-counts-a-validation-twice.md).

**Options that lost.** To load nothing after a commit that has passed steps left joiners' counts 2 short, since a first commit usually does.

**Cost.** None.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_joiner_does_not_make_up_an_evaluation_that_its_state_holds`
