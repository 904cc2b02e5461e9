# A join was refused while training waited for a checkpoint

Subject: Operators. Rank 3. Fixed.

Found by an independent test of checkpoints, by a model. The joiner got its parts, and no juror would hash
them.

A trainer that stays for a checkpoint has asked to end its step, and no new hash was begun for a step that is
ending. Copies had that exception already, and hashes now have it too. Such a hash does not give way, so the
trainer may wait for its rest after the checkpoint.

The case passes since checkpoints [seldom stop training](checkpoint-stops-training.md) now, so it was also run
with a budget of 128 MiB.

Such a join still waits for room in the pools, and so mostly for the checkpoint's end. A later test of it saw 21 and 92 s.

Test: `tests/transfer/test_stays.py::test_a_step_that_a_trainer_stays_at_is_still_hashed_for_a_joiner`.
