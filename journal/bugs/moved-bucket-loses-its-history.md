# After a move, six saves thinned out nearly all of the history

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Checkpoints of 69, 27, 15 and 6 hours were moved. Three hours later only the oldest of them was left.

**Cause.** A checkpoint's age was that of its manifest's object, or of its file, which a copy renews.

**Fix.** A manifest and a file's header now hold the time at which the storage took them, by its own clock. The earlier
of that and the listed date counts. For a manifest of 22d16f27 it is the writer's clock. A file of 22d16f27 keeps its
age only if it is copied with its date.

**Test.** `tests/checkpoint/test_pruning.py::test_a_checkpoint_that_has_been_moved_keeps_its_age`,
`tests/checkpoint/test_clean_up.py::test_files_that_are_copied_without_their_dates_keep_their_ages`
