# Going back to a file with another name did not give up the bad run

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model.

**How it showed.** After one restore by hand, a second one from `best.safetensors` was only saved beside the bad checkpoint. After a crash, the closed job restored the bad state.

**Cause.** The founder gave up the lines of its file, of files with like names, and of its note. It left out the last run that it or a waiting machine had entered.

**Fix.** It gives up those too.

**Test.** `tests/start/test_restart.py::test_going_back_to_a_kept_file_gives_up_the_founders_last_run`
