# With shared callback state, a hang in the program's own hooks stops the group for ten minutes

Subject: Connectors. Rank 3. Limit.

**Found by.** A model, as what [the fix for a step's own work](hung-trainer-stops-shared-callbacks.md) leaves.

**How it shows.** A trainer hangs in a callback, a save, an evaluation or its first step, and the group waits 600 s. Under Accelerate, all of the loop's body but `backward` and `step` is the program's own.

**Why it is a limit.** A hook that waits nine minutes for an upload and one that waits for ever do the same for nine minutes. To go on without the first [was tried](slow-writer-forgets-its-best.md), and lost the best checkpoint.

**Test.** `tests/known/test_connectors.py::test_a_group_with_shared_callback_state_goes_on_without_a_hung_trainer`
