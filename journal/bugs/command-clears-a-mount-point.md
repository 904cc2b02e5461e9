# A command that empties a mount point deletes the spare copy too

Subject: Connectors. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** A model, as what [the fix for hooks](hook-clears-a-mount-point.md) leaves.

**How it shows.** The checkpoint's folder is a mount point, and a saving hook runs `rm -rf` on it. Native code, or a function that was taken from `os` by name before the save, does the same. A kill before the save ends leaves no checkpoint, as with the tool alone. `rm -rf FOLDER/*` leaves hidden names, and is safe.

**Why it is a limit.** The mount is the only storage that the writer and the machine that resumes are known to share. Once the command has emptied it, and the writer is killed, it equals one that was never saved to. No resume can tell the two apart.
A folder inside the mount has none of this.
