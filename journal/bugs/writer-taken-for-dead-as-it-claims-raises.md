# A writer that is taken for dead just after it has made its claim raises `FileNotFoundError`

Subject: Connectors. Rank 4. Fixed.

**Found by.** A test that pauses a writer before each change of the file system. 3bb0b7c had it too.

**How it showed.** The writer was paused between making its claim and touching the token in it. Another wrote the checkpoint and removed the claim. The first then ended with an error. Nothing was lost.

**Fix.** A claim that is gone by then counts as taken away, as at any later point.

**Test.** `tests/torch/integrations/test_writers.py::test_a_writer_may_be_paused_at_any_point_while_another_saves`
