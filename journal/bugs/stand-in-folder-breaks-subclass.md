# A `Trainer` subclass that kept a copy of its last checkpoint died, and its link dangled

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** `rmtree` of `output_dir/last` raised at the second save. A link to the checkpoint led into the deleted
draft.

**Cause.** [The stand-in for `output_dir`](subclass-cannot-add-to-checkpoint.md) showed folders as links, and moved new links
home unchanged.

**Fix.** It has real folders with links to the files, and a new link that leads into it is pointed at the real folder.

**Cost.** Such a subclass's save makes a link for each file of `output_dir` outside the checkpoints. [That can be slow](stand-in-walks-the-folder.md).

**Later.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). That replaces this fix and its cost.

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_subclass_keeps_a_copy_of_its_last_checkpoint_and_a_link`
