# A checkpoint did not restore once an `extra` object had gained a nested key

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** A later version of an object had one more setting, one level down in its state dict, and `restore` raised `Misloaded`.

**Cause.** [The check of a restore](restore-is-not-checked-under-pytorch.md) knew a later version only by its top-level keys.

**Fix.** An object with other keys or a longer list, at any depth, is not compared. A nested dict that comes back empty is logged.

**Cost.** An object that loads only some keys of a nested dict passes, as at 028297a.

**Test.** `tests/torch/state/test_restore.py::test_a_later_version_of_an_object_may_have_other_keys_at_any_depth`.
