# A cut stops the steps if the only link to both sides is too narrow for the updates

Subject: Group. Rank 3. Open.

**Found by** a model, in the simulator, while it tested [a neighboring fix](region-behind-a-cut-asks-no-slower-voter.md).

**How it shows.** Regions a and b have two voters each, and lose their route. The fifth voter reaches both, but its link carries under a fifth of what the syncs need. No step ended in the 30 s that were watched.

**Cause.** It has not been traced. The fifth voter was several updates behind when the cut began, and each side needs it for a majority. An independent reading says that the last deadline does not cover a leader's wait for a member that is heard and makes no progress.

**Tried.** Nothing yet. It belongs with [fixed roles](../fixed-roles.md).

**Test.** `tests/known/test_pacing.py::test_steps_end_although_the_link_between_two_sides_of_a_cut_is_too_narrow`
