# Joiners that enter one step after another put the same sync off again and again

Subject: Training. Rank 3. Fixed.

**Found by** [a run on 160 machines](../last-machines.md), by a model, with a stand-in for the optimizer.

**How it showed.** The last eight of a crowd entered in eight consecutive steps of the group. None of the eight steps that carried their first offers applied a sync, and every trainer waited for 34 s. Nothing was lost, and nothing in the log named the cause.

**Cause.** It was inferred from the records and the code, since a deferral was not logged, and then played with the real screening. An untested worker's offer that is large for its few steps is [deferred](first-wild-offer-passes-after-a-handover.md). If its values are already in the sum, the whole group sends that sync again without them.
That costs one step for each such joiner, and joiners that come together share it. But a joiner starts at the sync that is waiting, so a trickle puts that same sync off each time, and the overlap is soon spent.
The stand-in moves a hundredth of the weights by a whole round's amount in one step, which makes such a first offer likely. A new Adam's first step is [large too](../wrong-rates.md). How often a real model meets this was not measured.

**Fix.** A worker that is not yet trusted runs the screening on its own offer, as if the others' were as usual. If that would defer it, it sends only the size, and deposits nothing. The real screening then defers it with no sum to repeat.
It decides once for each offer, since withdrawing a deposit would void a sum too. A trainer that rests or drains withholds nothing by this guess, and work that was withheld is pending, so a drain and the data's end wait for it. A sync that is put off for a deferral is now logged.

**Cost.** A wrong guess delays that offer until its part's next sync. A guess in the other direction still costs one step, as does the first joiner of a run that has never had company. It was not tried again on 160 machines.

**Tests.** `tests/outer/test_hasty_offers.py`.
