# A save of 2 GB took up to 17 s, against a notice of 30

Subject: Operators. Rank 2. Open.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** On separate machines, `worker.save` of 2 GB took 8.4 s at the median and 17.4 s at worst, with its
restore. No figure exists for 24 GB.

**Cause.** The whole state must be written and synced, which the disk bounds. It was also read back for its checksum.

**What was tried.** The checksum is now computed [as the file is written](full-disk-kills-a-saver.md), and the old file
is checked only once the new one is in place. On four cores of one busy virtual machine, four saves of 2 GB took 4.6,
4.7, 1.1 and 1.3 s before, and 2.1, 4.3, 2.8 and 1.5 s after. So the 17 s was not reproduced, and no gain is shown.
Nothing tells a program beforehand whether its disk can take its state within a notice.

**Test.** None, since it is a speed of the disk.
