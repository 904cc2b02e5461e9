# The path or URL that a late save returned could be gone within a second

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** A worker's save landed beside a later step. Another worker's next save renamed or deleted it before its program could use the name.

**Cause.** The name held only until any later step was saved.

**Fix.** Other writers spare it for an hour. The same writer's next save ends that, so each has one such name at most, and so does a related run that takes the checkpoint over. A manifest lists the names that it spares, so none becomes spared again. To return the folder's URL instead lost: it does not hold a state that was doubted, has gone bad or is of another run.

**Cost.** Up to one more file for each writer, for an hour. On a full disk it may still go. Writers of 0.6.0 do not spare it.

**Test.** `tests/checkpoint/test_late_saves.py::test_other_writers_spare_the_name_that_a_late_save_has_returned` and `test_a_late_save_is_thinned_out_in_the_end`
