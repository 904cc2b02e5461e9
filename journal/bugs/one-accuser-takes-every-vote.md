# A newcomer that lacked descriptors accused all voters, and became the only one

Subject: Group. Rank 2. Fixed.

**Found by** an independent test, by a model. Three stable voters were marked as undialable within 3 s, and the newcomer's death then stopped the run.

**Cause.** A knock took every `OSError` for a closed port, also the knocker's own `EMFILE`. The leader unseated a voter on one member's word.

**Fix.** A knock that fails for a local reason says nothing: a shortage, no buffer or port, a name server that is away, or the knocker's
expired certificate. And a voter that only one member accuses is *disputed*. It is routed around, but keeps its seat until a second member
accuses it, or others fail to reach the accuser too. The view records that, so a new leader knows it.

**What lost.** Treating the disputed as dialable throughout gave all votes to three hidden stable members, beside the only open one.

**Cost.** Members that failed to reach a disputed voter knock again every second, not every ten.

**Tests.** `tests/lab/simulator/test_seats.py::test_one_members_word_that_it_can_dial_nobody_unseats_nobody` and
`tests/group/test_service.py::test_a_knock_that_fails_for_the_knockers_own_shortage_accuses_nobody`
