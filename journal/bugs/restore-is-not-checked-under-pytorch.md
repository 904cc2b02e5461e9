# A restore accepts an `extra` object that leaves out a part of its state

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** An `extra` object whose `load_state_dict` left out a counter or a tensor was restored with no error. A join compares roots, and so
finds that. A restore ends with the program's new settings, and compared nothing.

**Tried.** Before those settings apply, each tensor that the program holds is hashed and compared with the file's, and so are the plain values of the
program's own objects. A difference in the model or an optimizer raises `Misloaded`. Raising for the program's objects too was undone, since it
[refused those that keep a new setting](restore-refuses-an-objects-new-setting.md). They were then named in a warning.

**Options that lost.** Comparing whole roots would refuse checkpoints that open today: a later PyTorch adds settings to what an optimizer loads, and
a later version of an object may convert its state. So an object that has other keys than it saved is not compared.

**Cost.** A restore reads the file and the state once more.

**Why no rule can refuse only the wrong ones.** One object forgets to load its counter. Another leaves it out on purpose, as a meter that is reset for a new stage does, and works at
028297a. Their state dicts are the same before and after the load, and so are their checkpoints, with what each run began with. The test below and
`test_an_object_may_keep_a_setting_of_its_own_if_the_program_says_so` made the very same calls, and asked for opposite results.

**Fix.** `restore` raises with the name, and the program [says whose value wins](../restore-preferences.md).

**Test.** `tests/torch/state/test_restore.py::test_a_restore_that_does_not_reach_the_programs_state_raises`.
