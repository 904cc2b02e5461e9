# After a pause, a worker's callback had counted an epoch twice

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A worker that was paused over an epoch's end counted 1, 3, 4, 5 and 6, and the others 1 to 5.

**Cause.** It [loaded a state](own-callbacks-state-is-each-workers.md) that had been through that end, and then ran the end's hooks itself.

**Fix.** A state from a later epoch than the loop's is not loaded. A worker may make up an evaluation too, and a second
load [did not mend that](paused-worker-counts-an-evaluation-twice.md). Now only a joiner loads at all.

**Cost.** None.

**Test.** `tests/torch/integrations/test_hooked.py::test_a_worker_that_is_late_over_an_epochs_end_keeps_what_it_notes_there` and
`test_a_worker_that_is_late_over_an_epochs_end_counts_each_evaluation_once`
