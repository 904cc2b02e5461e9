# A joiner on `meta` trained with a table of zeros

Subject: Connectors. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A `Trainer` program named its rotary table in `local_buffers`. Its joiner, built in `building()`, trained with zeros there. So did a founder whose program had gained a buffer at a handover.

**Cause.** The connector gave the model memory before the adapter saw it, and marked the buffers as `to_empty` does. The adapter's refusals looked only at its own record of `meta`, and not at that mark. So a plain loop after `to_empty` had the same fault, and trained with whatever the memory held.

**Fix.** Under `building()` such a table now has its values. One check takes both records, and runs before a founding and before every load. It refuses a buffer that has no values and will get none. A restore also refuses an `extra` or `seeded` module on `meta` that the checkpoint lacks, which used to start from zeros.

**Test.** `tests/torch/connectors/test_tables.py`, and in `tests/torch/state/test_meta.py` the tests from `test_a_buffer_that_to_empty_has_left_and_no_run_can_fill_is_refused` on.
