# Two copies of the only juror do not break its tie with a member that has matched it since

Subject: States. Rank 3. Open.

**Found by** a run of fresh seeds, by a model. Seed 910017171 fails, at 01f64e6 too.

**How it shows.** A run has one juror, just after a recovery, and a state that is checked in spots. Two newcomers copy it and apply three updates. Another member, which matched the juror's spots after
they were copied, then differs. The audit is a tie, so all four stop and keep their states.

**Cause.** A copy seconds its donor only if both the donor and the rival are known to have matched the group since. The juror's own record of that stood at the recovery's step.

**Not tried**, for lack of time. Counting a copy wrongly would overwrite a right state, which is worse than this tie.

**Test.** `tests/known/test_stories.py::test_copies_second_the_only_juror_against_a_member_that_has_matched_it_since`
