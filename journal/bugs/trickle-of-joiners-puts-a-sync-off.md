# Joiners that enter one step after another can put the same sync off again and again

Subject: Training. Rank 3. Open.

**Found by** [a run on 160 machines](../last-machines.md), by a model, with a stand-in for the optimizer.

**How it showed.** The last eight of a crowd entered in eight consecutive steps of the group. None of the eight steps that carried their first offers applied a sync, and every trainer waited for 34 s. Nothing was lost, and nothing in the log named the cause.

**Cause.** It is inferred from the records and the code, since a deferral is not logged. An untested worker's offer that is large for its few steps is [deferred](first-wild-offer-passes-after-a-handover.md). If its values are already in the sum, the whole group sends that sync again without them.
That costs one step for each such joiner, and joiners that come together share it. But a joiner starts at the sync that is waiting, so a trickle puts that same sync off each time, and the overlap is soon spent.
The stand-in moves a hundredth of the weights by a whole round's amount in one step, which makes such a first offer likely. A new Adam's first step is [large too](../wrong-rates.md). How often a real model meets this was not measured.

**Remedy, not built.** A worker knows the medians by which it will be judged, so it could send only the size of an offer that they would defer. A wrong guess would then delay only its own work.
That must not hold back the last offers before a handover or the data's end, and the worker does not know those when it makes an offer.

**Test.** `tests/known/test_training.py::test_a_joiners_large_first_step_does_not_make_the_group_send_a_sync_again` shows the repeated sum for one joiner.
