# The founder's death in the first step ended every other worker

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with bd8b1467.

**How it showed.** With a registered average of 256 KB, both survivors raised `JoinRefused`. A state that held each worker's own path did the same with no fault.

**Cause.** [The first joiners now needed the founder's states](first-joiners-keep-their-own-average.md), and were refused as late joiners are.

**Fix.** The founder records a hash of each large state, and a worker with the same state fetches nothing. One that begins a fresh run and cannot get a state goes on as a member does, with a warning and marked checkpoints.
To keep its own in silence would bring back the average of discarded weights.

**Cost.** Each large state is hashed once at the start. A resume from a marked checkpoint needs `allow_stale_callbacks=True`.

**Test.** `tests/torch/integrations/test_shared_states.py::test_a_worker_outlives_a_founder_that_leaves_before_it_gives_a_large_state`
