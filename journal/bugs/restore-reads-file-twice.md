# `restore` gave a mixture of two steps if the file was overwritten meanwhile

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A mirror wrote the next checkpoint in place between the check and the load.

**Cause.** The file was checked once, and read again to load it.

**Fix.** `restore` raises if its size or modification time has changed by the end. A third pass over the bytes lost on
its cost.

**Cost.** None.

**Test.**
`tests/checkpoint/test_writers.py::test_a_file_that_is_overwritten_during_a_restore_is_refused`
