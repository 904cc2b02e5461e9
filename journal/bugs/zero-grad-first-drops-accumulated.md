# A `zero_grad()` before `accumulate` threw away all but a step's last batch

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** 48 of 64 samples had no effect.

**Cause.** The fix of the ignored `zero_grad` let it follow `sync_gradients`, which the connector sets earlier than
Accelerate does.

**Fix.** In a step's later batches it does nothing until `backward` has run, [inside `accumulate` too](zero-grad-inside-accumulate-drops-samples.md).

**Cost.** None.

**Test.** `tests/torch/integrations/test_accelerate_alone.py::test_a_zero_grad_at_the_top_of_a_loop_that_accumulates`
