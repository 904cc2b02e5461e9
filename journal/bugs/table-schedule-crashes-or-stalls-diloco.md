# A schedule that is a table crashed a DiLoCo when it was made, or held its trainers up

Subject: Training. Rank 3. Fixed.

**Found by** an independent test of the clients, by a model. 028297a did neither.

**How it shows.** With `LambdaLR(optimizer, table.__getitem__)`, `DiLoCo` raised a bare `AttributeError`. With a scheduler that holds a list of a million rates, the longest step took 4.6 s in place of 0.03 s, on busy cores.

**Cause.** To wind a scheduler back, and to start a joiner's late, the adapter keeps copies of its state dict. PyTorch cannot make one for a built-in method, and a table was copied value by value.

**Fix.** A scheduler that cannot make a state dict is marked by its attributes. A container of more than 4,096 values gets one shallow copy, and such marks are not sent. The longest step with a million rates took 0.06 s.

The finder proposed to wind such a scheduler forward only, as at 028297a. It would then keep a later rate after a restore, in silence. Holding the table without a copy would be wrong for a scheduler that uses its list up.

**Cost.** The joiner of such a schedule plays the whole run, as every joiner did at 028297a. With `lambda step: table[step]` it does not. A table that is split into many lists of up to 4,096 is still walked.

**Test.** `tests/torch/schemes/test_inner.py::test_a_schedule_that_is_a_table_goes_back_and_is_joined` and `test_a_long_table_of_rates_is_neither_walked_nor_sent`
