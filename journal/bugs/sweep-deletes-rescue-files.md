# The trials of a sweep deleted each other's rescue files

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** Four trials differed only in environment variables, and could not save. Two of the four results were left.

**Cause.** The same name, folder and command line passed for a restart of one job.

**Fix.** A file of another run with other weights is deleted only once its series takes more room than it leaves free, or leaves too little for the next file. Nothing tells a restart from another trial, so the guess now costs only room while there is any.

**Cost.** A worker that crashes after every start may use half of the disk's free room. The two tests of thinning now run on a crowded disk.

**Test.** `tests/worker/test_last_copies.py::test_each_trial_of_a_sweep_keeps_its_result_while_there_is_room`
