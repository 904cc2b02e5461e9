# A `--keep 0` given for another file deleted all of a checkpoint's earlier files

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** A one-off file, pulled with `--keep 0`, was renamed to the timer's file. The timer's next pull deleted all four
earlier files in silence.

**Cause.** The [remembered number](save-deletes-kept-checkpoints.md) was believed in whatever file had the name.

**Fix.** A remembered number counts only if it is at least the default, and at least the number of earlier files. Storing the name with
the number lost: a file of the same name can come from another folder.

**Cost.** A `--keep` below six holds only for the pull that is given it, as in 028297a.

**Test.**
`tests/checkpoint/test_writers.py::test_a_file_that_was_pulled_elsewhere_does_not_thin_the_history`
