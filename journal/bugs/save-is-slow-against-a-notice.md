# A save of 2 GB took up to 17 s, against a notice of 30

Subject: Operators. Rank 2. Fixed.

**Found by.** A reading of the project's own record, by a model.

**How it showed.** On separate machines, `worker.save` of 2 GB took 8.4 s at the median and 17.4 s at worst, with its
restore. No figure exists for 24 GB.

**Cause.** Besides writing and syncing the state, a save read the new file back for its checksum, and read the whole of
the old file before it took the name.

**Fix.** The checksum is computed [as the file is written](full-disk-kills-a-saver.md), and the old file is checked once
the new one is in place. The first try did that only for an old file that became an earlier one. It missed the usual
case, a save over the timer's confirmed file, and also another run's file.

**What is left is work that the promises need.** A save hashes the state, writes and syncs it, and looks through the new
file for NaN. On a full disk it first checks `FILE`, since nothing is deleted beside a damaged one. On four cores of one
busy virtual machine, four saves of 2 GB took 2.1, 4.3, 2.8 and 1.5 s, so the 17 s was not reproduced. No save can beat
its disk.

**Cost.** An old file whose data cannot be read is kept as `unknown`, where it used to keep the name.

**Test.**
`tests/checkpoint/test_writers.py::test_a_save_takes_the_name_before_it_reads_the_old_file_through`
