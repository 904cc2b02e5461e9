# The hidden copy lacked the program's other files, and could not be made on a bind mount

Subject: Connectors. Rank 3. Fixed.

**Found by.** An independent test of the fixes, by a model. It came with b448a87.

**How it showed.** After a kill, a load hook did not find a `config.json` that the program had put in the folder, or a linked folder. On a bind mount the second save raised `EXDEV`.

**Cause.** The copy had only the files that saves wrote. `is_mount` does not see a bind mount of the same file system.

**Fix.** The copy gets links to the other entries when it is made, and before each save. A rename of a name that does not exist shows the mount.

**Cost.** One link for each entry. A file that is added after the last save has none if a woken writer then spoils the folder.

**Test.** `tests/torch/integrations/test_writers.py::test_the_copy_leads_to_the_programs_other_files`, `tests/torch/integrations/test_writers.py::test_a_bind_mount_is_claimed_from_inside`
