# A repair with no room for its copy overwrote the last state

Subject: States. Rank 1. Fixed.

**Found by.** An independent test of checkpoints, by a model. The journal had admitted it.

**How it showed.** With 250 MB free, no disk and a state of 40 MB, a repair went on with a warning. Its donors died, and
the one live worker had nothing to give. Its refusals then said "Nothing was loaded".

**Cause.** Memory was used only if twice the state and 256 MiB were free, and with no disk the repair went on
regardless. A copy that could not be put back was also thrown away, after which the torn state could be copied as if
whole.

**Fix.** With no disk, any memory that holds the copy with a little to spare is used. Failing that, the pull is refused
before the first write. A copy that cannot be put back stays for the next try. Refusals take
`state_changed` from the engine, which knows of earlier tries.

The spare was 32 MiB at first, and the case then ended the worker in 3 of 10 runs: new threads' arenas had taken 200 MB of
the address space. It is now an eighth of a small state, and 6 of 6 runs passed, two of them as tight.

Keeping only the replaced blocks was not built. A rolling repair also applies updates to every other part, so those
blocks alone would not give the old state back.

**Cost.** Availability: a worker with room for no copy anywhere [waits for room](arenas-take-a-repairs-room.md) where it used to repair itself. A restart
joins anew.

**Test.** `tests/worker/test_backup.py::test_where_it_fits_nowhere_nothing_is_overwritten`, and the two after it.
