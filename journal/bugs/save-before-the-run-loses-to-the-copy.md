# A `save_state` before the run is passed over for the hidden copy

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the connectors, by a model. 028297a did not have it. 15b6992 did not change it.

**How it showed.** A writer with a hook is killed once in a save to `latest`. To go back, a program loads an older checkpoint and calls `save_state("latest")` before `epochs`. That returns as usual.
The next `load_state("latest")` gives the killed run's state from the hidden copy, with a warning that the folder has changed.

**Cause.** Before the run, `save_state` is Accelerate's own. The mark, the stamp and the copy stay, so its files look like those of a writer that has woken.

**Tried.** Nothing. Such a save has no run and no step to stamp the folder with.

**Fix.** A save to a named folder now takes the same path before the run as during it, with an empty stamp.

**Test.** `tests/torch/integrations/test_folders.py::test_a_save_before_the_run_counts_in_a_folder_where_a_writer_was_killed`
