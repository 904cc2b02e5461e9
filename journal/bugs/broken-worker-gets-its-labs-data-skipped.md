# A broken worker got its lab's sound data skipped

Subject: Training. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it showed.** A lab's only worker gave NaN on everything, also on common batches that the others then trained on. All that was left of its source was given up, and the run ended with nothing owed.

**Cause.** One witness was enough where a stream had one reader, and every eighth failure counted even on a worker that looked broken.

**Fix.** A batch that has failed only where nothing succeeds is parked until one of its readers has a success. A lab whose workers all look broken is treated like one that is held back: they get common batches while there are any, and after 300 syncs the run no longer waits for the lab.
With no common data left they get the lab's fresh batches before those that have failed, or a sound worker would never get past a long stretch of bad samples.

**Tests.** `tests/data/test_trials.py::test_a_broken_workers_lab_keeps_its_samples_for_a_sound_one`, `test_a_labs_only_worker_gets_past_a_long_stretch_of_bad_samples` and `test_a_spell_that_outlasts_all_patience_costs_no_sample`
