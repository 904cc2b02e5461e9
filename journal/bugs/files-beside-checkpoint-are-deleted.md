# What a save wrote beside its checkpoint's folder was deleted

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the clients and connectors, by a model. 028297a did not have it.

**How it showed.** A `Trainer` subclass's `_save`, or a hook of Accelerate's `save_state`, wrote to `dirname(output_dir)/projector/`. None of those files was left.

**Cause.** They are given a folder inside the draft, and the rest of the draft is removed.

**Fix.** Both use [the stand-in](subclass-cannot-add-to-checkpoint.md), which moves such files to the real folder. A subclass with a saving method of its own sees
that folder's other files too. A hook of Accelerate sees [less of it](hook-sees-no-folders-beside-checkpoint.md), since that folder may be a home directory.
The hook's own folder has the name that was asked for. At first it was `checkpoint-STEP`, so a file named after it was misnamed, and a link to it led nowhere.

**Options that lost.** Only to move the files would replace a log that the code has appended to with its last line.

**Cost.** Such a subclass [pays for each file under `output_dir`](stand-in-walks-the-folder.md), and a save with hooks for each file beside the checkpoint. A draft that a kill
has left holds links to them until a later save removes it.

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.** `tests/torch/integrations/test_own_saves.py::test_what_a_subclass_writes_beside_its_checkpoint_is_kept`,
`test_what_a_hook_writes_beside_a_checkpoint_is_kept` and `test_a_hook_is_given_a_folder_of_the_name_that_was_asked_for`
