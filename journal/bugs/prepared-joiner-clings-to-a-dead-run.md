# A joiner clung to a dead run beside that run's successor

Subject: Operators. Rank 2. Fixed.

**Found by** an independent test, by a model. A run died while a prepared worker loaded, and was founded again on the same addresses. `join` was refused after 73 to 79 s, and `standby` returned with the dead run's state.

**Cause.** A checked copy was used without a word from any member. Once a joiner had chosen a run, a neighbor's answer that it was in another counted as a final refusal.

**Fix.** [`join` asks the neighbors anew](../early-pull.md), and drops a copy of any other run than theirs. Any joiner whose run cannot serve it, while a neighbor is in another, now chooses again.

**Cost.** A prepared join takes three round trips more, to its nearest neighbor.

**Test.** `tests/outer/test_early_doubts.py::test_it_enters_the_run_that_has_replaced_a_dead_one`, and
`tests/transfer/test_roster.py::test_a_joiner_whose_run_has_died_turns_to_the_one_that_its_neighbor_is_in`
