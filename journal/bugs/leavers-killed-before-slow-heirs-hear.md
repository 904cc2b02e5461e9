# Leavers are killed before heirs on slow downlinks have the votes or the last step

Subject: Group. Rank 1. Open.

**Found by** an independent test of the fixes to the group, by a model. Of five members with updates of 4 MB, two had downlinks of
2 Mbit/s. The other three got SIGTERM, and SIGKILL 10 s later. The run stopped with 2 of 5 voters. The leavers had been told of step 17,
and the survivors held step 16. bd4d5ae does the same.

**Cause.** The three fast voters are a majority, so they confirm a step that the heirs lack. Its update takes 16 s to cross, and the
record that hands the votes over comes after it. In the simulator that record is decided 1.2 s after the notice and the leavers linger,
but the kill loses what they have yet to send.

**Tried.** Nothing. [The knock](leavers-outstay-their-notice.md) helps only with full uplinks. The update cannot cross within the
notice, so keeping the step would mean confirming it only once the heirs hold it.

**Test.** `tests/known/test_stories.py::test_leavers_hand_over_within_their_notice_although_the_heirs_downlinks_are_full`

The simulator delivers all that a killed process had queued, so its seeds miss this kind. The test drops those messages itself.
