# A joiner waits for parts that later joiners are to fetch

Subject: States. Rank 4. Open.

**Found by.** The simulator's seed 1500014832, at 22d16f27.

**How it showed.** A join took 3.97 s on healthy links, where the judge allows 3.56.

**Cause.** Joiners that are near each other divide the parts between them. The first had all but two parts after 1.8 s. Those had meanwhile been given to two joiners that began 0.9 and 2 s later, and it waited for them while its own links to the members were idle.

**Tried.** Nothing yet.

**Tests.** `tests/known/test_states.py::test_a_joiner_is_not_slowed_by_those_that_come_after_it`
