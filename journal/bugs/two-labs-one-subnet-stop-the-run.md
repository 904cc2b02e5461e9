# Two labs with one private subnet stopped the run for good

Subject: Group. Rank 1. Fixed.

**Found by** an independent test of networks, by a model. Within seconds of their joins, with no
fault, parents waited for ever for children in the other lab.

**Cause.** Each dialled the other's private address and reached a worker of its own lab, which
erased all that was known of the silence.

**Fix.** That of [a reused address](reused-ip-stalls-the-run.md). Such a dial now fails as one does
that a firewall rejects.

**Test.**
`tests/group/test_addresses.py::test_a_dial_that_another_worker_answers_has_failed_and_costs_that_one_nothing`
