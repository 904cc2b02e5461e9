# Another program may read a mix during or after an unfinished save in place

Subject: Connectors. Rank 3. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by.** A model, as what [an earlier fix](in-place-save-shows-a-mix.md) leaves.

**How it shows.** A writer is at work, or was killed, in a save over a checkpoint. `from_pretrained` on that folder may read files of two steps. A resume reads the spare copy.

**Tried.** A stand-in folder was built in several forms, and [each lost users' files](../tools-checkpoints.md#when-the-programs-own-code-is-given-the-folder).

**Why it is a limit.** The program's own code writes one file after another by the real path, which it may work out by itself. Between two of those writes the folder holds a mix. After a kill there, none of Swarmfill's code runs in the writer or in the reader. The file without which the tool resumes nothing is removed first, so only a reader that ignores it is misled.
