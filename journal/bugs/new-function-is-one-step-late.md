# A `LambdaLR`'s new function is one step late if it reads an object

Subject: Training. Rank 2. Open.

**Found by.** The test of every scheduler, written by a model. The manual says so too.

**How it shows.** The first step after a restore has the saved rate, and the second has the new function's.

**Cause.** No state dict holds the function. One that gives another rate than the saved one may be new, or may read something that `after_step` has changed since.

**Tried.** [Evaluating every function](../new-schedules.md#a-new-function) would change an unchanged program's rate. It is now done for those that refer only to plain values.

**Test.** `tests/known/test_connectors.py::test_a_new_length_that_a_function_reads_from_an_object_applies_at_once`
