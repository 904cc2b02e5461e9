# The first joiner from outside a NAT waits over 10 s for its rank

Subject: Group. Rank 4. Open.

**Found by** a run of fresh seeds, by a model: 1200057781 and 1200060665. Both fail at 3bb0b7c too.

**How it shows.** All members share a NAT, and few have a forwarded port. A worker joins from outside, and 10 s later its gradients are still not used. The others train on.

**Cause.** Until then everybody could dial everybody, so no member is marked as hidden, and the proposer and most voters are ones that the joiner cannot reach. It first waits 4 s for a second juror.
Once it is admitted, its tries have to fail, and the marks have to be logged, before the roles move. In the first seed it is evicted once meanwhile.

**Tried.** Nothing. The joiner's pull has already found whom it cannot dial, and could report that with its request to be admitted.

**Test.** `tests/known/test_stories.py::test_the_first_joiner_from_outside_a_nat_has_a_rank_in_time`
