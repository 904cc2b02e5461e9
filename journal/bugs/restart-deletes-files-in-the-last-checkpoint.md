# A finished `Trainer` run that is started again deletes the files that were added to its last checkpoint

Subject: Connectors. Rank 2. Fixed.

**Found by** an independent test of the connectors, by a model. 028297a kept them.

**How it showed.** With no fault, and no saving code of the program's own. A run finishes, and the user exports a model into `checkpoint-8`. The job is started again with `train(True)`, as by a scheduler.
It takes no step, and the export is gone, with nothing logged.

**Cause.** `on_epoch_end` asked for a checkpoint at the run's end although the worker had taken no step, and [a checkpoint that is written again loses such files](rewritten-checkpoint-loses-added-files.md).

**Tried.** A founder that has taken no step asks for none, which was kept. I took that for the whole fix, but it mends only one worker that saves by steps. Another independent test lost the files with
two or three workers (6 of 6), since each joiner asks, and with `save_strategy="epoch"` (4 of 4), where `Trainer` asks. It proposed that the founder note the resumed checkpoint's stamp for the group, and that nobody write over a
whole folder with that stamp. That has not been through the suite, and was not kept.

**Cost.** A finished run that is resumed into another `output_dir` writes no checkpoint there.

**Fix.** The earlier folder now stays where it is, and the new files move into it. See [the design](../tools-checkpoints.md#whose-files-they-are).

**Test.** `tests/torch/integrations/test_folders.py::test_a_finished_run_that_saves_by_epochs_keeps_its_files_when_started_again`
