# With the cycle collector off, memory grew at every step

Subject: States. Rank 1. Fixed.

**Found by** a model, from a public report about another system. Large trainers call `gc.disable()`, so that no rank pauses at a random moment.

**How it showed.** With a buffer of 4 MB in the model, a worker grew by 5 to 16 MB a step, under `Replica` and under both DiLoCos.

**Cause.** The encoder of plain values was an inner function that called itself, which makes a cycle. It also held the function that had gathered the buffers' copies. An [earlier fix](load-keeps-arrays-until-a-collection.md) had emptied two such closures by hand, and missed this one. A search with `gc.DEBUG_SAVEALL` found one more cycle: a pull that starts again kept its exception in a variable of the frame that raised it, and so kept the pull's buffers.

**Fix.** All three recursive functions are now at module level, so there is no cycle to empty. The pull raises its exception without naming it.

**What is left.** No other cycle holds a buffer after steps, syncs, joins, repairs and saves. PyTorch's `tree_flatten` leaves a function and a cell in each DiLoCo commit, and each join leaves one cancelled task.

**Test.** `tests/torch/test_cycles.py::test_no_cycle_holds_a_buffer_after_steps_joins_repairs_and_saves`
