# A hook that clears a mount point deletes the spare copy too

Subject: Connectors. Rank 2. Open.

**Found by.** A model, as what [an earlier fix](hook-deletes-the-hidden-copy.md) leaves.

**How it shows.** The checkpoint's folder is a mount point, and a saving hook deletes everything in it, hidden folders too. A kill before the save ends leaves no checkpoint, as with the tool alone.

**Why it is hard.** The only lasting storage that the program has named is that file system, and the program itself empties it. No place on it is outside the folder. The parent and the temporary folder are on another one, which in a container ends with the kill, and which the machine that resumes need not see. Permissions do not bind root, and for any other user they would make the hook raise at every save. A folder inside the mount has none of this.

**Test.** `tests/known/test_tools_folders.py::test_a_hook_that_clears_a_mount_point_leaves_the_checkpoint_before`
