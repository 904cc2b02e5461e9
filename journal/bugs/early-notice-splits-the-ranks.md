# A notice to one rank before the first step ended the worker with no checkpoint

Subject: Connectors. Rank 3. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After a SIGTERM to one rank during `eval_on_start`, one rank asked for a batch while the other saved. The worker then raised or hung.

**Cause.** A worker defers the program's handler until its ranks meet, but finds that handler only at a call. The connector set its own after the join, and made
no call until the first batch.

**Fix.** It makes one at once.

**Test.** `tests/torch/connectors/test_starts.py::test_a_notice_to_one_rank_in_the_first_evaluation_ends_all_with_a_checkpoint`.
