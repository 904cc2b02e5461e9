# A `Trainer` subclass that added a file to its checkpoint ended the whole run

Subject: Connectors. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** It wrote to `args.output_dir/checkpoint-STEP` after `super()`. Each worker in turn owed the checkpoint and
died, and none was written.

**Cause.** Since checkpoints are written as drafts, that folder does not exist until the subclass has returned.

**Fix.** While a subclass saves, `args.output_dir` names the draft's folder. That has links to the real folder's other files,
so that a log can be appended to, and new files are moved there afterwards. To make the real folder early lost: the subclass
would not find the files that it was just given, and another writer's rotation would delete it.

**Cost.** Such a subclass does not see the earlier checkpoints through `args.output_dir`, and must not store that path.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_subclass_adds_to_its_checkpoint_and_to_the_folder_around_it`
