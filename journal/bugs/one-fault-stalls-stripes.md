# With stripes, one fault can cost more than 3 s

Subject: Views. Rank 3. Open.

Found by a review of the project's own record, by a model. A sum that is interrupted takes its own time again,
and the deadlines of a trainer, a plan and a newcomer add up. Keeping the regions' sums would shorten the
second attempt, and was not built. The stalls after one cut link, a firewall that forgot its connections, and
loss at one member were not traced. [A returning member's](returning-member-stalls-a-sum.md) is mended.

Test: `tests/known/test_witness.py::test_an_owners_death_late_in_a_long_sum_costs_one_short_gap`.
