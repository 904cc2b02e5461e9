# A large crowd's updates enter a region several times

Subject: Group. Rank 4. Open.

**Found by** a second reading of the changed tests, by a model, in the simulator. It was not tried on real processes.

**How it shows.** Twenty workers in four regions join a lone founder. Each update then enters the regions 11.4 times in all, and one of them five times, once for each of its joiners. Until a9670c50 a learner in such a crowd asked its own region first, so that an update entered each region once. It costs only traffic between regions, while the crowd pulls.

**Cause,** by reading. [Updates now go from neighbor to neighbor](../one-wave.md). A learner's first two neighbors are chosen with no regard to their regions, and it fetches from whichever would finish first.

**Remedy, not built.** A learner could turn to a far neighbor only if no near one comes before it, or once the near ones are late. That brings back some of the fixed relays, which made everybody wait for one slow link.

**Test.** `tests/known/test_crowds.py`
