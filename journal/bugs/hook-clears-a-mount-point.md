# A hook that cleared a mount point deleted the spare copy too

Subject: Connectors. Rank 2. Fixed.

**Found by.** A model, as what [an earlier fix](hook-deletes-the-hidden-copy.md) left.

**How it showed.** The checkpoint's folder was a mount point, and a saving hook deleted everything in it. A kill before the save ended left no checkpoint, as with the tool alone.

**Cause.** Nothing can be put beside a mount point, so the spare copy and the marks lie inside it.

**Fix.** While the program's code saves to such a folder, `os.unlink`, `os.remove` and `os.rmdir` pass over Swarmfill's hidden folders in it. `shutil` and `pathlib` delete through those. A command has [an entry of its own](command-clears-a-mount-point.md).

| other option, weighed by reading | fault |
| --- | --- |
| A copy in the parent or the temporary folder | In a container it ends with the kill, and may fill the disk before that. |
| Take away the permission to write | It does not bind root, and makes anybody else's hook raise at every save. |
| Leave the hidden folders out of listings | A hook that has a path from elsewhere still deletes it. |

**Cost.** During such a save, each deletion in the process first resolves its path.

**Test.** `tests/torch/integrations/test_mount_points.py`
