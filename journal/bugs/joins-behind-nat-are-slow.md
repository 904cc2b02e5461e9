# A join from behind NAT can cost the group over 1 s

Subject: Views. Rank 4. Open.

**Found by** a model's reading of the project's own record. With sums in stripes, 10 of 61 undialable
joiners cost the group 1.0 to 2.0 s.

**Cause.** One is known. A newcomer waits for its knocks only in a run that has undialable members already. Otherwise it is
ranked at once, and its first sum stalls until the knocks have failed. In the simulator the first joiner from outside
a lab's NAT costs one step 0.7 to 4.0 s, depending on where in a step it comes. That was 2.2 to 4.2 s before [a marked owner called for a new plan](hidden-owner-keeps-its-stripes.md). A streaming one holds up two sums, since its pull has not found the NAT.
Where undialable members are known, a joiner costs 0.05 s at most.

**Now.** On real processes and five busy cores, three pairs of such joins cost 0.8 to 1.4 s a pair. One second joiner cost 1.1 s, which that cause
does not explain. Streaming joins with updates too small for stripes cost 0.02 s at most. No fix was tried.

**Test.** `tests/known/test_stories.py::test_the_first_joiner_from_outside_a_nat_costs_sums_in_stripes_under_a_second`, and
`tests/faults/test_networks.py::test_a_run_goes_on_and_is_joined_through_its_last_open_port`.
