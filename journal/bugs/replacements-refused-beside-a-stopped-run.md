# Replacements were refused after 10 s beside a stopped run

Subject: Operators. Rank 3. Fixed.

**Found by** [the last check of 0.6.0](../last-check.md), and made repeatable by an independent test, by a model. All trainers had died, and their replacements did not wait for `recover` or the restore. It took a standby, a surviving member, or a neighbor that was still loading after `prepare`.

**Cause.** Any neighbor that named members counted as a run, even if all of them were dead. That ended the wait for a founder. The other wait was only for members that were silent, and killed ones refuse the connection.

**Fix.** A joiner waits for a founder until a worker has itself answered as a member. It also waits while a member says that its run has stopped.

**Test.** `tests/transfer/test_roster.py::test_a_neighbor_that_names_only_dead_members_is_no_run`, and the next
