# A checkpoint did not restore once an `extra` object had gained a nested key

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** A later version of an object had one more setting, one level down in its state dict, and `restore` raised `Misloaded`.

**Cause.** [The check of a restore](restore-is-not-checked-under-pytorch.md) knew a later version only by its top-level keys.

**Fix.** An object that is built with other keys than in the saved run, at any depth, may hold values that the file lacks. At first it was not compared at all, which [hid partial loads](restore-skips-object-with-other-keys.md).

**Test.** `tests/torch/state/test_restore.py::test_a_later_version_of_an_object_may_have_more_keys_at_any_depth`.
