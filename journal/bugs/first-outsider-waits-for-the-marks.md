# The first joiner from outside a NAT waits over 10 s for its rank

Subject: Group. Rank 4. Fixed.

**Found by** a run of fresh seeds, by a model: 1200057781 and 1200060665. Both fail at 3bb0b7c too.

**How it shows.** All members share a NAT, and few have a forwarded port. A worker joins from outside, and 10 s later its gradients are still not used. The others train on.

**Cause.** Until then everybody could dial everybody, so no member is marked as hidden, and the proposer and most voters are ones that the joiner cannot reach. It first waits 4 s for a second juror.
Once it is admitted, its tries have to fail, and the marks have to be logged, before the roles move. In the first seed it is evicted once meanwhile.

**Fix.** The joiner's pull has already found that it can dial only one juror. That now counts as a first failed knock, and it knocks at up to 32 members at once as it asks to be admitted.
So the marks come in one round, and the votes move once. The 4 s for a second juror remain, unless the log holds the parts' roots.

**Test.** `tests/lab/simulator/test_nat.py::test_the_first_outsider_has_every_undialable_member_marked_in_one_round_of_knocks`
