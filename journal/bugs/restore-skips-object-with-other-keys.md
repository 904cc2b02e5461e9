# A restore did not compare an `extra` object that had other keys than it saved

Subject: Training. Rank 2. Fixed.

**Found by** a reading of the code, by a model.

**How it showed.** One differing key, at any depth, made the object count as a later version, and none of its values were compared. So an unchanged program whose `load_state_dict` left out a dict that training
had filled went on from the wrong state in silence.

**Fix.** Every saved value is compared. The state records a digest of the keys with which each object was built, and only an object that is now built with others may hold keys that the file lacks.

**Tests.** `tests/torch/state/test_restore.py::test_keys_that_training_has_added_or_removed_must_be_loaded` and
`tests/torch/state/test_restore.py::test_a_new_key_does_not_hide_a_value_that_was_not_loaded`
