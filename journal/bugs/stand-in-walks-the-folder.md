# Each save of a `Trainer` subclass makes a link for every file under `output_dir`

Subject: Connectors. Rank 4. Open.

**Found by.** An independent test of the fixes, by a model.

**How it showed.** With 50,000 other files, a run of three saves took 16 s, against 1.7 s with 028297a.

**Cause.** The stand-in for `output_dir` mirrors the real folder, for a subclass with its own `_save_checkpoint`.

**Tried.** Nothing was built. One link to the draft in the real folder would need no mirror, but other writers and a resume
would have to pass over it.

**Test.**
`tests/torch/test_integrations_alone.py::test_a_subclasss_save_does_nothing_for_each_other_file_of_its_folder`
