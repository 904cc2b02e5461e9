# Two copies of a flipped bit outvoted the root that their donor had given

Subject: States. Rank 1. Fixed.

Found by the simulator (seed 830305529, as it then was), and shown on real processes by an independent test of
joins, by a model. The only juror gave its right root and waited for a newcomer that hung. A bit flipped, two
joiners copied it, and they won the audit.

The audit could not tell which root came first. [The first root of a step](../first-root.md) has the fix, the
options that lost and the costs.

Tests: `tests/lab/simulator/test_one_word.py::test_a_proven_members_first_root_stays_its_vote_against_copies_of_its_flip`,
and `test_one_copy_of_this_very_step_shows_that_its_donor_has_flipped_since` for the opposite order.
