# A `zero_grad()` before `backward`, inside `accumulate`, threw away all but a step's last batch

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** 8 of 32 samples moved the model, and all counted as used. With 028297a all 32 did.

**Cause.** The fix of the ignored `zero_grad` followed plain Accelerate, which has this trap.

**Fix.** In a step's later batches it clears only after that batch's `backward`.

**Cost.** Here the weights differ from plain Accelerate's.

**Test.**
`tests/torch/integrations/test_accelerate_alone.py::test_a_zero_grad_at_the_top_of_a_loop_that_accumulates`
