# A save to a slow disk can outlast its notice

Subject: Operators. Rank 2. Closed: [the guarantees](../../docs/guarantees.md#what-no-design-can-promise) state it.

**Found by** a reading of the project's own record, by a model, as what [an earlier fix](save-is-slow-against-a-notice.md) leaves.

**How it shows.** The machine goes before the state is on its disk. `FILE` keeps its earlier step. The later steps are lost only if
every worker goes like this.

**Cause.** A checkpoint is the whole state, written by one worker. For 24 GB in the 25 s that a notice of 30 s may leave, the disk
must take 0.96 GB/s. That is arithmetic: no save of 24 GB has been timed.

**Tried.** The earlier fix took out the work that could wait. What is left is one hash, one write, one sync and one look for NaN.
Having each worker write a share would need a new format, and would fail if any one of them were late.

**Why no fix is possible.** Take a lone worker whose step has changed every weight, and a disk that takes fewer bytes during the notice than
the state holds. No program puts that step on that disk in time. To write each step before it is confirmed would hold training to the disk's pace.

The same holds for a group of any size that goes all at once, if the storage which outlasts its machines takes fewer bytes during the notice than
the state holds. Shares do not change that count. They would narrow the limit where each worker has a path of its own to the storage. That was not built.
Where all share one file, [only three write each step](../last-saves.md). A holder on a machine that stays needs no notice.

**Test.** `tests/checkpoint/test_writers.py::test_a_save_that_outlasts_its_notice_leaves_the_earlier_file_whole`.
