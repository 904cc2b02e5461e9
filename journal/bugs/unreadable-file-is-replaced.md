# Any state took the name of a checkpoint that the writer was not allowed to read

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test of the operator's tools, by a model, 2 times of 2.

**How it showed.** Root pulled once under a umask of 077. The timer then replaced that step 475 by step 5 of a run that was founded
by mistake, with status 0. A state with NaN would have done the same. The good file lay beside it as `unknown`.

**Cause.** A refused read counted as "no checkpoint", so nothing was compared.

**Fix.** It counts as any other error in reading: `FILE` stays, the new step goes beside it, and the status is 1.

**Cost.** The timer saves only beside `FILE` until that is given to its user, as the error asks. An earlier test expected the
replacement, and now expects this.

**Test.** `tests/checkpoint/test_history.py::test_a_file_that_this_user_may_not_read_keeps_its_name`
