# An owner whose uplink had become thin kept its open slots

Subject: Group. Rank 4. Fixed.

**Found by** playing a thin uplink at five moments, by a model, in the simulator, in code that was never released.

**How it showed.** At two of them the lag reached 30 and 33 steps, where it had been 13.

**Cause.** Its measured rate relieved it of later slots, and [the open ones kept their roles](../fixed-roles.md). Each of those took it 5 s. The deadline did not act, since the members that trailed for its stripes seemed to wait for each other.

**Tried.** Giving a relieved owner no benefit of the doubt changed nothing, since the wait was not put down to it.

**Fix.** If a link cannot even carry its own offers, its open slots take longer than summing them again, and so they are summed again. Those two moments then gave 18.

**Cost.** A rate that is measured too low voids the open slots once.

**Test.** `tests/lab/simulator/test_fixed_roles.py::test_the_open_slots_of_an_owner_that_cannot_even_send_its_offers_are_summed_again`
