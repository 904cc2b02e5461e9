# A count that a loop keeps only in its checkpoints' names does not reach a joiner

Subject: Connectors. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** A model, as what [the fix for steps](joiners-hook-reads-an-old-step.md) leaves.

**How it shows.** An Accelerate loop names its folders by a count that is not the group's step, and a loading hook reads it from there. A joiner gets the number of the donor's last save. If the saving hooks write the same on both, the joiner's loading hooks [do not run at all](a-save-makes-stateless-hooks-load.md), so it then lacks even a count that is the group's step.

**Tried.** To run the loading hooks whenever the names differ rounded a joiner's live weights, where the hooks stored them in bfloat16.

**Why it is a limit.** Two programs save to `state_3` at step 4. One numbers its saves, and the other counts its batches from 0. They make the same calls and write the same files, but two steps later one's number is 3 and the other's is 5. No rule gives both the right one.
The count is a variable of the loop's own until the next save. It is shared if a hook writes it to a file, or if it is in a registered object.

**What is done.** A worker that skips the loading hooks because the saving ones write nothing says so in its log, with that remedy.

**Test.** `tests/torch/integrations/test_stateless_hooks.py::test_the_log_says_when_hooks_that_save_nothing_are_not_loaded`
