# A worker that knows of no checkpoint waits for ever if it was paused while the others finished

Subject: Training. Rank 3. Open.

**Found by** a model's reading of its own fix.

**How it shows.** It is evicted, and the others finish and leave. When it wakes, its `commit` waits, and its log advises `recover`. This takes a loop of its own, and either a program that has never saved or named its checkpoint, or others whose machines are gone too.

**Cause.** To that worker, the others seem to have died, and its copy may be the last. They cannot leave it a message, since a paused process answers no handshake.

**Tried.** [A connector's worker](worker-paused-at-the-end-never-returns.md) finds the finished checkpoint, and [any other](own-loop-ignores-the-others-last-save.md) finds a later one. Without a checkpoint, nothing that it can reach tells a finished run from a lost one. Silent machines may only be cut off, and a worker must outlast a cut. A holder that outlives the trainers avoids this.

**Test.** `tests/known/test_holders.py::test_a_worker_that_was_paused_while_the_others_left_in_order_ends`
