# `push_to_hub` uploaded a killed save's spare, with its optimizer

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test, by a model, with a mock of the hub and the hub library's own filter.

**How it showed.** After one killed save, each push of `output_dir` held a whole checkpoint in a hidden folder. Another worker's draft went the same way.

**Cause.** `Trainer` leaves out only `_*` and `checkpoint-*`.

**Fix.** Both of its pushes also leave out `.swarmfill-*`. A name with an underscore would need no code, but a program that takes the newest of `out/*` would then find it.

**Test.** `tests/torch/integrations/test_folders.py::test_a_push_to_the_hub_uploads_no_draft_mark_or_spare`
