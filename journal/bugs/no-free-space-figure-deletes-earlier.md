# A file system that reports no size was taken for full

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of checkpoints and recovery, by a model.

**How it showed.** On tmpfs with no limit, each pull deleted all but two earlier files.

**Cause.** A free space of 0 was believed although the total was 0 too.

**Fix.** There, only a refusal counts.

**Cost.** None.

**Test.**
`tests/checkpoint/test_writers.py::test_a_file_system_that_reports_no_size_is_not_taken_for_full`
