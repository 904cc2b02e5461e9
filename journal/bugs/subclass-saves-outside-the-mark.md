# A kill in a subclass's own part of `_save_checkpoint` leaves a part or a mix that is resumed from

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. 028297a had it too, and so has the tool alone.

**How it showed.** A subclass writes `head.pt` after `super()._save_checkpoint`, and is killed between the two. With `save_total_limit=1` the checkpoint before is already deleted, and the resume fails for lack of the file.
One that writes it first, over an earlier checkpoint, and is killed before `super()`, resumes with the new `head.pt` and the earlier weights. Nothing is logged.

**Cause.** The draft or the mark, and the rotation, are inside Swarmfill's `_save_checkpoint`. A class above it runs before and after them. The manual promises the mark to any saving method.

**Fix.** Older checkpoints are deleted only after the outermost `_save_checkpoint` has returned, so a whole one is left. Such a subclass may rename or read the finished folder, so it must see it finished.
A mark of its own therefore lies beside the folder until that call returns. A resume passes over a marked folder, or is refused if it has no other.

**Cost.** A kill while the subclass only reads the folder, as for an upload, costs that checkpoint unless the mark is deleted. A callback that calls `_save_checkpoint` itself leaves no mark.

**Test.** `tests/torch/integrations/test_folders.py::test_a_kill_in_a_subclasss_part_of_the_save_leaves_a_whole_checkpoint` and the test after it.
