# A worker that is away while all whom it knows are replaced never finds the group

Subject: Group. Rank 3. Open.

**Found by.** The simulator, which restarts such a worker.

**How it showed.** A standby was paused while its only neighbor was replaced. It then reported a lost majority for good.

**Cause.** It has no address of the group, and the group calls back only former members.

**Tried.** Nothing yet. The group could remember and call its standbys too.

**Tests.** `tests/known/test_states.py::test_a_standby_finds_a_group_that_was_replaced_while_it_was_paused`
