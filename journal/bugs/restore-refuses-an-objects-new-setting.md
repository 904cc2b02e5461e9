# A sound checkpoint was refused once an `extra` object had a new setting

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the fixes to training, by a model.

**How it showed.** `restore` raised `Misloaded` for Lightning's `ModelCheckpoint` in another folder, and for a deque with a smaller `maxlen`. 028297a took both.

**Cause.** [The check of a restore](restore-is-not-checked-under-pytorch.md) demanded that an object load all that it reports, and many report a setting that they keep.

**Fix.** A difference in one of the program's own objects is logged. That goes for its tensors too, since a setting may be one.

**Cost.** An object that forgets a part of its state is restored again, now with a warning.

**Since then,** such an object is refused unless the program [says that it is meant](../restore-preferences.md).

**Test.** `tests/torch/state/test_restore.py::test_an_object_may_keep_a_setting_of_its_own_if_the_program_says_so`.
