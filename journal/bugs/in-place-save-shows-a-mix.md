# Another program may read a part or a mix of a checkpoint that the program's own code helps to write

Subject: Connectors. Rank 3. Fixed.

**Found by.** A model, as a cost of [giving that code the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder). 028297a had it too, and so has the tool alone.

**How it showed.** A writer of step 4 is paused in its hook, another writes step 8 under the same name, and the first wakes. The folder has files of both steps until the next save. A kill leaves a part or a mix too.
A resume reads the hidden copy, or refuses the folder. `from_pretrained` does neither.

**Cause.** The code writes by the real path, and nothing can take that from a process that is paused.

**Tried.** A stand-in folder kept this from happening, and lost users' files in each of its forms. To copy the whole checkpoint back would replace files in a folder that the program also writes, so it was not built.

**Fix.** A writer that wakes now puts the later checkpoint's files back from the spare copy. An unfinished save has [an entry of its own](other-programs-read-a-mix.md).

**Test.** `tests/torch/integrations/test_in_place.py::test_another_program_reads_one_step_after_a_writer_has_woken`
