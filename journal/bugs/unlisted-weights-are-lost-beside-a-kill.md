# A save over a checkpoint could delete weights that no save had written

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test, by a model. It came with e5a45b6.

**How it showed.** A user's `pytorch_model.bin` in a checkpoint's folder was gone after `Trainer` had saved there again, if that save or an earlier one had been killed. A second such file also overwrote the first one's `.replaced`.

**Cause.** The save deleted the file, and copied it back from the spare at its end. A spare that was reused held only a link to it, and a killed save never reached its end.

**Fix.** Such a file is renamed to a free name before the save, and deleted only once the save has written its former name again.

**Cost.** A killed save over a checkpoint with no manifest leaves that checkpoint's weights behind under those names.

**Test.** `tests/torch/integrations/test_folders.py::test_weights_that_no_save_wrote_outlast_a_save_beside_a_kill` and `test_weights_that_are_set_aside_replace_none_that_were_so_before`
