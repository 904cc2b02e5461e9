# A `LambdaLR`'s new function was one step late if it read an object

Subject: Training. Rank 2. Fixed.

**Found by.** The test of every scheduler, written by a model.

**How it showed.** The first step after a restore had the saved rate, and the second had the new function's. Conversely, an unchanged function that read a plain variable of `after_step`'s was taken for a new one.

**Cause.** No state dict holds the function. One that gives another rate than the saved one may be new, or may read something that `after_step` has changed since.

**Fix.** A run [records a digest](../new-schedules.md#a-new-function) of its functions and of the values that they name. Where a checkpoint has none and the rate differs, `prefer` decides.

**Cost.** An unchanged program whose function reads an object that `after_step` changes needs `prefer` for a checkpoint of 22d16f27, or of another Python.

**Test.** `tests/torch/test_new_schedules.py::test_a_new_length_that_a_function_reads_from_an_object_applies_at_once` and `tests/torch/test_new_schedules.py::test_a_function_that_its_checkpoint_has_no_record_of_is_asked_about`
