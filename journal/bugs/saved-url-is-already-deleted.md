# The URL that `save` had returned was deleted by another save of that step

Subject: Operators. Rank 2. Fixed.

**Found by.** An independent test, by a model.

**How it showed.** Two workers saved step 10 behind a third's 11, and the first one's URL gave "not found". With a full
history, a late save could also thin out its own manifest.

**Cause.** Equal checkpoints have different names in a bucket, and pruning kept only one. It did not know which URLs had
been returned.

**Fix.** A writer returns the URL of an equal checkpoint that is already there. A manifest whose own URL was returned
stays until a later step of its run is saved. On a disk, a confirmed file beside the checkpoint no longer deletes the
unconfirmed one of its step.

**Test.** `tests/checkpoint/test_pruning.py::test_the_url_of_a_late_save_holds_until_a_later_step_is_saved`,
`tests/checkpoint/test_pruning.py::test_late_saves_of_one_step_at_once_each_keep_their_url`
