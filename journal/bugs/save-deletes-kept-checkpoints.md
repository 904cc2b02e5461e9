# `worker.save` deleted files that `pull --keep` had been told to keep

Subject: Operators. Rank 1. Fixed.

**Found by.** An earlier independent test, by a model.

**How it showed.** Twelve earlier files were thinned to six, in silence.

**Cause.** Each writer went by its own default.

**Fix.** The number is written into the checkpoint, and a writer that is given none takes the last that was. Only
keeping as many as there are lost: it would thin a history that is still growing towards its number. That remains the
rule for files of earlier releases. On a full disk every writer still deletes earlier files, as the one that was told
would itself, since otherwise no notice could be met there.

**Cost.** A new, optional key in the metadata. Taking a `--keep` above six off a command no longer goes back to six.
A smaller number [is not remembered](borrowed-keep-deletes-history.md).

**Test.**
`tests/checkpoint/test_writers.py::test_a_writer_that_is_not_told_keeps_what_the_last_one_was_told`
