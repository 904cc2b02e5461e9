# A replacement with a preempted machine's IP address stalled the run

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of networks, by a model. After a change of proposer, steps fell
from 3.2 to 0.27 a second, and the proposer made 60 connections a second to the replacement.

**Cause.** The proposer called the evicted worker and reached the new one. It took that for another
name of the same peer, forgot the failed address, and dialled again. Each new link made the
replacement drop the one that carried the step.

**Fix.** A dial to a member's or an outcast's own address is refused unless the worker that answers
advertises that very address. The greeting says which is meant, so the other worker drops none of
its links. The first version refused any other name, which also shut out a replacement with a new
certificate at a fixed address. Now only a labelled address is judged by the name. An outcast is
also forgotten when its name is admitted again.

**Test.**
`tests/group/test_addresses.py::test_a_dial_that_another_worker_answers_has_failed_and_costs_that_one_nothing`,
and the next
