# A checkpoint that is copied without its file times can be read without the files that were added after its save

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the connectors, by a model. It came with 15b6992. 028297a did not have it.

**How it showed.** A `Trainer` with saving code of its own is killed in the save of step 8. The resumed run writes `checkpoint-8` whole, and `on_save` adds `head.pt`. The folder's entries are copied with `cp -r`, the old mark after the stamp.
A resume from there reads the hidden copy, with a warning, and fails for lack of `head.pt`. With `cp -a` it is right.

**Cause.** `_has_grown` in `in_place.py` takes a mark that is newer than the stamp for a save that has begun, and the added file for that save's. The copy has links only to the files that were there when it was made.

**Tried.** Without `_has_grown` it is right, but a resume then loads the new files of a killed save.

**Fix.** The manifest's hashes now say whether the folder is whole. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_writers.py::test_a_checkpoint_that_is_copied_without_its_times_keeps_an_added_file`
