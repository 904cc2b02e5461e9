# A Lightning joiner may count one validation twice in a program's own callback

Subject: Connectors. Rank 2. Open.

**Found by.** The fix for [a paused worker's evaluation](paused-worker-counts-an-evaluation-twice.md), by a model.

**How it showed.** A joiner whose first step passes a validation within an epoch loads a state that holds it, and then makes it up.
The next step's load mends the count, but a patience of the program's own may have stopped that worker by then.

**Cause.** `Validation` makes up whatever was passed.

**Tried.** To put off the load left joiners' counts 2 short. To skip the validation, as `Trainer` does, needs the place before the last
step, which `Validation` does not have where it goes by the data. That was not built.

**Test.** `tests/torch/test_integrations_hooked.py::test_a_joiner_does_not_make_up_an_evaluation_that_its_state_holds`
