# A Lightning joiner may count one validation twice in a program's own callback

Subject: Connectors. Rank 2. Fixed.

**Found by.** The fix for [a paused worker's evaluation](paused-worker-counts-an-evaluation-twice.md), by a model.

**How it showed.** A joiner whose first step passes a validation within an epoch loads a state that holds it, and then makes it up.
The next step's load mends the count, but a patience of the program's own may have stopped that worker by then.

**Cause.** `Validation` makes up whatever was passed.

**Fix.** A joiner that has just loaded a state takes every validation up to its last commit for done, as under `Trainer`. The replica
keeps its place before the last step for that. With two processes and a slow first step, the joiner's count was too high in 6 of 9 runs
before the fix, and in none of 9 after it.

**Options that lost.** To put off the load left joiners' counts 2 short.

**Cost.** Such a joiner has no metric of its own until the next validation, like one that joins a step later.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_joiner_does_not_make_up_an_evaluation_that_its_state_holds`
