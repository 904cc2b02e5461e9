# A hook's backup of a large or hidden folder was a link to the live one

Subject: Connectors. Rank 2. Fixed.

**Found by.** An independent test of the fixes, by a model. 028297a did not have it.

**How it showed.** The hook renamed `samples` and wrote a new one. Every earlier version was gone.

**Cause.** The stand-in showed such a folder as one link. It moved the renamed link home, and merged the new folder over the real one.

**Fix.** The stand-in is gone, and the program's code [is given the real folder](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Cost.** That entry has it.

**Test.** `tests/torch/integrations/test_in_place.py::test_each_version_of_a_renamed_folder_is_kept`
