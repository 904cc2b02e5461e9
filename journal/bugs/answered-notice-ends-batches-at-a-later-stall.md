# After a SIGTERM that the program had survived, any later stall ended `batches`

Subject: Training. Rank 2. Fixed.

**Found by** an independent test of the clients, by a model. 028297a did not do it.

**How it showed.** A worker saved on a SIGTERM and trained on. Later its group stopped for 9 s. Under both DiLoCos its loop ended at step 179 of about 500, with no error, and it exited with status 0.

**Cause.** A notice never lapsed, so every later wait of 5 s for a stopped group was given up.

**Fix.** It lapses when the program has saved after it and a further commit has returned. Ending it as that commit began was tried first, and left
`test_a_notice_in_a_repair_that_has_no_donors_ends_in_a_checkpoint` waiting for ever. A further SIGTERM counts anew.

**Cost.** A program that saves on a notice, and then commits twice or more, waits for a stopped group until it is killed. Its checkpoint is written by then. A program that never saves keeps its notice, and so does one without
the adapter, whose `commit` only returns early.

**Test.** `tests/torch/test_notice.py::test_a_notice_lapses_when_the_program_has_saved_and_trains_on`
