# A crash between two renames could leave no `FILE`

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** If the old file could be neither linked nor copied, it was renamed first.

**Cause.** Two renames are not one step.

**Fix.** The two names are exchanged with `renameat2`. A file system that has no links, no room and no exchange still
takes two renames, and both files are whole in between.

**Cost.** A crash just before the exchange leaves the new step under the old one's label, where no writer deletes it.

**Test.**
`tests/checkpoint/test_writers.py::test_the_name_is_never_missing_though_the_old_file_cannot_be_linked_or_copied`
