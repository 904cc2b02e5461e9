# An unfinished folder was taken for the best, and the whole best was deleted

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87, and 028297a fails the case too.

**How it showed.** The writer of the best step, 8, was killed. The run named the partial `checkpoint-8` as its best, and deleted `checkpoint-4`, the best before it.

**Cause.** A folder that exists was whole while only drafts were used.

**Fix.** Only a finished folder can be the best, say which is, be pushed to the Hub, or be Accelerate's newest. A rotation deletes unfinished ones first.

**Cost.** None.

**Test.** `tests/torch/integrations/test_writers.py::test_an_unfinished_folder_is_not_taken_for_the_best`, `tests/torch/integrations/test_in_place.py::test_an_empty_folder_is_not_resumed_from_beside_checkpoints_with_no_stamp`
