# A restore refused an unchanged program's rotary table

Subject: Training. Rank 3. Fixed.

**Found by** an independent test, by a model. 3bb0b7c did not have it.

**How it showed.** A Llama that was built on `meta` and given memory by `to_empty` was refused for its `inv_freq`. So was a table of cosines whose frequencies differed in the last bit, as another processor's may.

**Fix.** `to_empty` is recorded, and a table that is near the saved one keeps the program's values. See [the options](../restore-preferences.md).

**Test.** In `tests/torch/state/test_meta.py`: `test_a_restore_brings_the_buffers`, `test_a_sharded_model_restores_after_to_empty` and `test_a_table_of_cosines_from_another_processor_needs_no_preference`.
