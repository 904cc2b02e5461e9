# A `Trainer` checkpoint that a later run writes again loses the files that were added to it

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test of the connectors, by a model. 028297a kept them.

**How it showed.** The user exports a model into `checkpoint-8`, and then resumes from `checkpoint-4`. When step 8 is saved again the export is gone, with nothing logged. So is a file that a subclass writes
before each save only if it is not there yet.

**Cause.** The draft displaces the earlier folder, and `_keep_additions` keeps only the files that this run has written.

**Tried.** 15b6992 kept the earlier run's later files too, which [brought back its weights](checkpoint-inherits-an-earlier-runs-files.md) in place of this run's adapter. That was undone.
[A restart with no step left](restart-deletes-files-in-the-last-checkpoint.md) is mended only in part.

**Fix.** The earlier folder now stays where it is, and the new files move into it. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_folders.py::test_a_resume_from_an_older_checkpoint_keeps_the_files_in_a_later_one`
