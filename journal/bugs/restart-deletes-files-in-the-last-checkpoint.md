# A finished `Trainer` run that was started again deleted the files that were added to its last checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test of the connectors, by a model. 028297a kept them.

**How it showed.** With no fault, and no saving code of the program's own. A run finishes, and the user exports a model into `checkpoint-8`. The job is started again with `train(True)`, as by a scheduler.
It takes no step, and the export is gone, with nothing logged.

**Cause.** `on_epoch_end` asked for a checkpoint at the run's end although the worker had taken no step, and [a checkpoint that is written again loses such files](rewritten-checkpoint-loses-added-files.md).

**Fix.** A founder that has taken no step asks for none. A worker that joins at the last step still does, since the writer may have died.

**Cost.** A finished run that is resumed into another `output_dir` writes no checkpoint there.

**Test.** `tests/torch/test_integrations_folders.py::test_a_finished_run_that_is_started_again_keeps_the_files_in_its_checkpoint`
