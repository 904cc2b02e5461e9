# After one failed write, `pull --resume` replaced a good file with one that was damaged on the disk

Subject: Operators. Rank 1. Fixed.

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The next pull hashed the cache, fetched nothing, and exited 0. Once the cache was dropped, the only
file was refused.

**Cause.** Linux marks pages clean when their write fails, and the draft was kept.

**Fix.** A draft whose sync fails is deleted. One that is inherited is synced and dropped from the cache before it is
hashed.

**Cost.** A resumed draft is read from the disk again.

**Test.**
`tests/checkpoint/test_writers.py::test_a_draft_that_could_not_be_written_is_never_resumed`
