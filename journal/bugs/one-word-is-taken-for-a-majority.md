# A copy broke a pair's tie, and decided a recovery

Subject: States. Rank 2. Fixed.

Found by a census of the simulator's excused runs against the true states, by a model. A copy on one juror's
word counted as a second holder in an audit's tie, in a rolling check, in `recover` and in a `pull` from a
stopped group. The judge excused the first, since it took independence from what the workers believed.

Such a copy now repeats its donor until an audit, a turn or a second juror has matched it. Numbers break no
tie, and a checkpoint in doubt never takes the name.

That rule went too far in one case. A rival that has since matched the very same donor shows that the copy
inherited nothing, and two right workers were tied with one flipped bit (seed 910000577, as it then was). That
rival's match now counts. So does
a later step at which the donor and the rival both matched the group (seed 970101680).

The judge now takes from the played faults whether two workers came to a wrong state by themselves. If not,
nothing excuses that state's beating a right juror, being confirmed in a checkpoint, or starting a run
unasked. Its five doubts otherwise stand, and still rest on the workers' own lineage. What remains is [the
only juror's flip](only-jurors-flip-wins.md).

Tests: `tests/lab/simulator/test_one_word.py`, and
`tests/group/test_selecting.py::test_a_copy_seconds_its_donor_against_one_that_has_matched_that_donor_since`.
