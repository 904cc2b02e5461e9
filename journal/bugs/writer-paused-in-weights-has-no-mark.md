# No copy was kept for a `Trainer` writer that was paused before its folder had a mark

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** It woke after the takeover, truncated `optimizer.pt` and was killed. The only checkpoint left raised `EOFError`. Another, whose folder was rotated away in a pause of 70 s, stamped one with no weights.

**Cause.** The folder is left for the program to make, and so is marked only after the weights.

**Fix.** Whoever takes over puts a mark for the silent writer. A writer that finds a stamp and no copy after it has written removes the stamp. One that has lost its claim gives up if a later checkpoint is beside its own.

**Cost.** A writer that is paused for over a minute gives up a checkpoint that may be whole, as a draft's writer does.

**Test.** `tests/torch/integrations/test_writers.py::test_a_woken_writer_spoils_nothing_whatever_the_step_or_run`, `tests/torch/integrations/test_writers.py::test_a_checkpoint_that_was_written_over_with_no_copy_is_refused`, `tests/torch/integrations/test_writers.py::test_no_part_of_a_folder_that_was_rotated_away_under_its_writer_is_read`
