# A worker in a loop of its own waits for ever if it was paused while the others finished

Subject: Training. Rank 3. Open.

**Found by** a model's reading of its own fix.

**How it shows.** It is evicted, and the others finish and leave. When it wakes, its `commit` waits, and its log advises `recover`.

**Cause.** To that worker, the others seem to have died.

**Tried.** [A connector's worker](worker-paused-at-the-end-never-returns.md) finds the finished checkpoint. Any other program names no checkpoint to its worker until it saves. A holder that outlives the trainers avoids this.

**Test.** `tests/known/test_holders.py::test_a_worker_that_was_paused_while_the_others_left_in_order_ends`
