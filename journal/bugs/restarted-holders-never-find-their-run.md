# Holders that restarted together never found their live run

Subject: Operators. Rank 1. Fixed.

**Found by** an independent test, by a model.

**How it shows.** A fleet's holders are everybody's only neighbors, and all are restarted while workers train. They and every new worker then wait for a founder, and nothing is saved any more. One run reached step 1157, and the newest file had 143.

**Cause.** A holder that waited only dialled its neighbors, and did not listen. The group called only the members that it had evicted.

**Fix.** A holder listens from its start, and the members call their neighbors that are not in the run. The holder then joins through whoever has called. A stable standby does the same once its neighbors have had no run. See [the design](../waiting-holders.md).

**Test.** `tests/start/test_spot.py::test_holders_that_restart_together_find_their_run_with_no_disk` and `tests/outer/test_waiting_holders.py::test_a_holder_that_knows_no_live_address_is_called_by_a_member`
