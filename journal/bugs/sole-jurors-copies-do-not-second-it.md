# Two copies of the only juror do not break its tie with a member that has matched it since

Subject: States. Rank 3. Fixed.

**Found by** a run of fresh seeds, by a model. Seed 910017171 fails, at 01f64e6 too.

**How it shows.** A run has one juror, just after a recovery, and a state that is checked in spots. Two newcomers copy it and apply three updates. Another member, which matched the juror's spots after
they were copied, then differs. The audit is a tie, so all four stop and keep their states.

**Cause.** A copy seconds its donor only if both the donor and the rival are known to have matched the group since. The juror's own record of that stood at the recovery's step.

The rival had matched that juror as it replayed, but its lineage keeps only the step of a match, and not with whom it was.

**Tried.** Counting the match of every rival that once had the same donor, and not only of those that were never compared. The seed then passes, and so do the 337 tests of the jury and of one word.
But such a rival may have matched another juror. Given a flipped senior, one copy of it, and two right jurors of which one was once that senior's copy, the audit then chose the flip and stopped both right jurors.
Today they win. That is worse than a tie which keeps every state, so it was undone. A fix would have to carry the name of the matched juror in each lineage.

**Fix.** That match counts only where the donor is the only juror, so that the rival had nobody else to match.

**Test.** `tests/roots/test_rule.py::test_copies_second_the_only_proven_member_against_a_member_that_has_matched_it_since`
