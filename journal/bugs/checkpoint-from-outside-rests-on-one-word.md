# A checkpoint from outside a NAT could hold the one open juror's flipped bit

Subject: States. Rank 2. Fixed.

Found by a review of the project's own record, by a model. An operator can dial only the open juror, and is in
no group, so it could not [ask a second through it](one-word-copy-is-not-compared.md) as a worker does.

**Fix.** That juror asks the longest-serving others for their roots of the very step, and passes their answers on. One that agrees is a
second witness. If all that answer differ, the step is given up. Their word only confirms or refuses, since no bytes can come from them.

Silence must not cost a run its checkpoints. So after 3 s with no answer, or three steps that the others had
already left, the file is saved as before, and marked as unconfirmed.

**Cost.** Up to three hidden jurors hash the state for each such checkpoint, as open ones do.

Tests: `tests/lab/simulator/test_one_word.py::test_a_checkpoint_from_outside_a_nat_is_not_the_one_open_proven_members_flip`, and the two after it.
