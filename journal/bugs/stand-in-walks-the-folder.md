# Each save of a `Trainer` subclass makes a link for every file under `output_dir`

Subject: Connectors. Rank 4. Fixed.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With 50,000 other files, a run of three saves took 16 s, against 1.7 s with 028297a.

**Cause.** The stand-in for `output_dir` mirrors the real folder, for a subclass with its own `_save_checkpoint`.

**At first.** Nothing was built, since each way that was weighed costs more than the delay. A large folder that is shown as one link
makes a subclass's `rmtree` of it raise, as an earlier stand-in did. A link to the draft in the real folder would name a
checkpoint before it is whole, and `get_last_checkpoint` would take it after a kill. So would giving the checkpoint its name before
the subclass has added its files.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Test.**
`tests/torch/integrations/test_own_saves.py::test_a_subclasss_save_does_nothing_for_each_other_file_of_its_folder`
