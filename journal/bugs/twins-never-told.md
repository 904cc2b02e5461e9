# Two workers with one certificate evicted each other for ever

Subject: Group. Rank 3. Fixed.

**Found by** an independent test of networks, by a model. With steps of 2 s neither raised, and none
of their gradients was used.

**Cause.** A twin was recognized by eight drops within 10 s, and a worker can be dropped only once
in about two of its steps.

**Fix.** The sidecar counts the records that dropped it by admitting its own name, and the third
raises `CredentialsError`, however long that takes. Counting all drops with no used gradient between
them lost, since a worker on a bad link would be blamed for a twin that it does not have.

**Test.**
`tests/group/test_service.py::test_of_two_workers_with_one_name_the_later_is_told_however_slowly_they_take_turns`
