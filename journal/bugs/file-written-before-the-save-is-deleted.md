# A file that the program had just put in a checkpoint's folder was deleted

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with ce738ed.

**How it showed.** A subclass or a callback wrote `checkpoint-N/head.pt` just before the save. If an earlier `checkpoint-N` was there, the new file was gone afterwards, and nothing was logged.

**Cause.** The draft took the place of the earlier folder, of which nothing stayed.

**Fix.** Files that [this run has written](checkpoint-inherits-an-earlier-runs-files.md) since the earlier `trainer_state.json`, and that the draft lacks, are copied into the draft first. Older ones, such as stale shards, still go.

**A wrong first fix.** A second reader found that a writer which was paused among those copies, and taken for dead, made its draft again with those files alone. It then put that in the place of its successor's whole checkpoint. The writer now checks its claim after the copies.

**Cost.** One copy of each such file. The rule rests on file times.

**Test.** `tests/torch/integrations/test_folders.py::test_a_file_written_just_before_a_save_over_an_earlier_checkpoint_stays`, `tests/torch/integrations/test_writers.py::test_a_writer_may_be_paused_at_any_point_while_another_saves`
