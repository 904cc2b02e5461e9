# A leader's flipped total replaced everybody else's right one

Subject: Group. Rank 2. Fixed.

Found by a review of tests that had been loosened, by a model. A member whose total has another digest than
the proposal's fetches the leader's. So a bit that flipped in the leader's copy was applied by all, and a
digest that fitted no total was proposed for ever.

The tallies now carry the holders' digests. The leader proposes only a total that another member holds too. If
none does, the sum is made again, and after the third time the step has no gradient. An early proposal between
regions now waits for one other holder. That was not measured.

Tests: `tests/group/test_exchange.py::test_a_leader_whose_total_differs_gets_the_members`, and the one after
it.
