# A last save that failed left no rescue file

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** The last member got SIGTERM while its bucket answered 503. It gave up after 3 s and exited with step
487, where the bucket held step 2.

**Cause.** The rescue file's rules heard only of saves that succeeded. And obstore's ten tries are used up in about 3 s.

**Fix.** After a notice, a save that the storage refuses writes a rescue file, and then tries again for a minute. One
that makes no progress for 5 s writes the file too, unless both would go to one disk. With no notice, the file is
written when the worker closes. Once a bucket has answered a writer or a reader, each later request is tried for three
minutes. See [rescue-file.md](../rescue-file.md).

**Cost.** A last save that cannot succeed raises a minute later. An outage that begins in the middle of a save or a
restore is reported after three minutes.

**Test.** `tests/worker/test_last_copies.py::test_after_a_notice_the_rescue_file_comes_first_and_the_save_outlasts_an_outage`,
`tests/worker/test_last_copies.py::test_a_failed_save_at_the_end_leaves_a_rescue_file_though_the_program_ends_well`,
`tests/checkpoint/test_pruning.py::test_an_upload_outlasts_more_than_ten_errors_in_a_row`
