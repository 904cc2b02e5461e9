# A checkpoint from outside a NAT can hold the one open juror's flipped bit

Subject: States. Rank 2. Open.

Found by a review of the project's own record, by a model. An operator can dial only the open juror, and is in
no group, so it cannot [ask a second through it](one-word-copy-is-not-compared.md) as a worker does. The file
says that one worker vouched for it, and the last confirmed file is kept beside it. The donor would have to
ask on the operator's behalf, for the very step that it gives. That was not built.

Test: `tests/known/test_witness.py::test_a_checkpoint_from_outside_a_nat_is_not_the_one_open_jurors_flip`.
