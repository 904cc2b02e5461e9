# A repair close to `ulimit -v` can abort its worker

Subject: States. Rank 3. Fixed.

**Found by** reruns of the test of [a repair with no room for its copy](repair-without-copy-loses-the-run.md), by a model.

**How it shows.** A worker with a state of 40 MB, 250 MB of addresses to spare and no disk begins a repair. With eight such runs at once on three or four cores, 4 of about 46
failed there, while the donors still lived. In both that were traced, glibc ended the process with "cannot allocate memory for thread-local data". With 24 MB of state
and 28 to 44 MiB to spare, 3 of 6 repairs ended with "can't start new thread" or a false certificate error. With 48 to 64 MiB, none of 3 did.
The worker's copy of the state is lost with it, which matters if its donors die too.

**Cause.** A pull starts threads. Each takes addresses for its stack, and glibc may take 64 MiB more for an arena, so what is left depends on timing.
Nothing reserves addresses for them, and glibc aborts if a new thread's first allocation fails. The limit is a real one, so this is no fault of the test.

**Tried.** A spare of 32 MiB beside the copy made the worker stop by name in 3 of 10 runs of that test, which loses its state just as well.

**Fix.** A pull begins only with 48 MiB of addresses free, and a thread only with 4 MiB beside its stack. Until then the worker
[waits](../shortages.md), and after ten minutes it stops by name with its state whole. A certificate is not called invalid while memory is that short.
Of 21 repairs with 26 to 106 MiB to spare, 20 succeeded or were refused within 10 s. One, whose addresses had gone to an arena, was still dialling again.

No stream can start then, and the pull took that for the donor's failure: it dialled about eight times a second, and never named the cause.
A repair that has lost all its streams now looks at its own addresses. If they are short it is refused at once, puts the old state back, and waits as above.

The test met this by chance, and once ran out of time. It set its limit while the new standby was still mapping its pool and starting the thread that touches it,
which take about 118 MiB. Of 35 repairs on busy cores that were meant to have 120 MiB, 13 were refused. The test now sets the limit after that, and 33 of 33 succeeded.

More room was still not always better, since glibc found room for more arenas. That is [fixed separately](arenas-take-a-repairs-room.md).

**Test.** `tests/worker/test_address_space.py::test_a_repair_near_the_address_limit_succeeds_or_is_refused`, and
`tests/transfer/test_pull.py::test_a_repair_with_no_addresses_for_a_stream_is_refused_by_name`
